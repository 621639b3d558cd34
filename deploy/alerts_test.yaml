# promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s

tests:
  - name: one node that is cut off is not a halted log, and two of two are
    interval: 15s
    input_series:
      - {series: 'tallyhall_log_height{job="tallyhall",instance="a"}', values: 0+15x4 60x80}
      - {series: 'tallyhall_log_height{job="tallyhall",instance="b"}', values: 0+15x40 600x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: ALERTS
        eval_time: 13m
        exp_samples: [{labels: 'ALERTS{alertname="LogHalted",alertstate="firing",severity="page"}', value: 1}]

  - name: one undetermined claim on a quiet network troubles nobody
    interval: 1m
    input_series:
      - {series: 'tallyhall_undetermined_total{job="tallyhall",instance="a"}', values: 0x20 1x20}
      - {series: 'tallyhall_final_total{job="tallyhall",instance="a"}', values: 0x20 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 33m, exp_samples: []}

  - name: an idle model is not failing, and one that fails half its calls is
    interval: 1m
    input_series:
      - {series: 'tallyhall_model_calls_total{job="tallyhall",instance="a"}', values: 0x10 0+100x20}
      - {series: 'tallyhall_model_errors_total{job="tallyhall",instance="a"}', values: 0x10 0+50x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: ALERTS
        eval_time: 20m
        exp_samples: [{labels: 'ALERTS{alertname="ModelFailing",alertstate="firing",severity="page",job="tallyhall",instance="a"}', value: 1}]

  - name: waiting for a site's rate is no failure, and has an alert of its own
    interval: 1m
    input_series:
      - {series: 'tallyhall_fetches_total{job="tallyhall",instance="a"}', values: 0+120x30}
      - {series: 'tallyhall_fetch_errors_total{job="tallyhall",instance="a"}', values: 0+0x30}
      - {series: 'tallyhall_fetch_rate_waits_total{job="tallyhall",instance="a"}', values: 0x10 0+100x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: ALERTS
        eval_time: 25m
        exp_samples: [{labels: 'ALERTS{alertname="SiteRateTooLow",alertstate="firing",severity="ticket",job="tallyhall",instance="a"}', value: 1}]

  - name: a false share of a seal is misconduct
    interval: 1m
    input_series:
      - {series: 'tallyhall_convicted_validators{job="tallyhall",instance="a"}', values: 0x10 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 25m, exp_samples: [{labels: "{}", value: 1}]}

  - name: so is signing two blocks at one step, which a stolen key or a second process does
    interval: 1m
    input_series:
      - {series: 'tallyhall_convicted_validators{job="tallyhall",instance="a"}', values: 0x30}
      - {series: 'tallyhall_double_signatures_total{job="tallyhall",instance="a"}', values: 0x10 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 25m, exp_samples: [{labels: "{}", value: 1}]}

  - name: one failed read of the archive is told of
    interval: 1m
    input_series:
      - {series: 'tallyhall_archive_failing{job="tallyhall",instance="a"}', values: 0x60}
      - {series: 'tallyhall_archive_read_errors_total{job="tallyhall",instance="a"}', values: 0x20 1x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 19m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ArchiveFailing",alertstate="firing"})', eval_time: 25m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: ALERTS, eval_time: 45m, exp_samples: []}

  - name: a rebuild between two scrapes is told of for an hour
    interval: 1m
    input_series:
      - {series: 'tallyhall_rebuilding{job="tallyhall",instance="a"}', values: 0x200}
      - {series: 'tallyhall_damaged_at_seconds{job="tallyhall",instance="a"}', values: 0x90 5430x110}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 89m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="DataWasDamaged",alertstate="firing"})', eval_time: 140m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: ALERTS, eval_time: 160m, exp_samples: []}
