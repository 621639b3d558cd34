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
