# Prometheus alert rules for validators scraped under the job "tallyhall".
# docs/MONITORING.md says what to do on each. Every node knows the whole
# network's state, so rules about the network take the maximum, and fire once.
groups:
  - name: tallyhall-network
    rules:
      - alert: LogHalted
        expr: max(delta(tallyhall_log_height{job="tallyhall"}[1m])) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No validator that is scraped has received a block in a minute."
          runbook: docs/MONITORING.md#loghalted

      - alert: ManyValidatorsAbsent
        expr: max(tallyhall_absent_validators{job="tallyhall"} / tallyhall_validators{job="tallyhall"}) > 0.2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the validators are absent. At a third, the log halts."
          runbook: docs/MONITORING.md#manyvalidatorsabsent

      - alert: ClaimsAreSlow
        expr: max(histogram_quantile(0.99, rate(tallyhall_answer_seconds_bucket{job="tallyhall"}[5m]))) > 60
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest claims take {{ $value | humanizeDuration }} to be answered."
          runbook: docs/MONITORING.md#claimsareslow

      - alert: ClaimStuck
        expr: max(tallyhall_parked_questions{job="tallyhall"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} claims are parked, waiting out a fault."
          runbook: docs/MONITORING.md#claimstuck

      - alert: ManyUndetermined
        expr: max(increase(tallyhall_undetermined_total{job="tallyhall"}[15m]) / (increase(tallyhall_undetermined_total{job="tallyhall"}[15m]) + increase(tallyhall_final_total{job="tallyhall"}[15m]) + 20)) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "About {{ $value | humanizePercentage }} of claims end with no answer."
          runbook: docs/MONITORING.md#manyundetermined

      - alert: NewMisconduct
        expr: max(delta(tallyhall_convicted_validators{job="tallyhall"}[1h])) > 0 or max(increase(tallyhall_double_signatures_total{job="tallyhall"}[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A validator has signed something that no honest one does."
          runbook: docs/MONITORING.md#newmisconduct

  - name: tallyhall-validator
    rules:
      - alert: ValidatorDown
        expr: up{job="tallyhall"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/MONITORING.md#validatordown

      - alert: ValidatorHalted
        expr: tallyhall_halted{job="tallyhall"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has stopped on purpose. Its /v1/status says why."
          runbook: docs/MONITORING.md#validatorhalted

      - alert: DataWasDamaged
        expr: time() - max_over_time(tallyhall_damaged_at_seconds{job="tallyhall"}[1h]) < 3600 or tallyhall_rebuilding{job="tallyhall"} == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found its data damaged, and has had to get it again from its peers."
          runbook: docs/MONITORING.md#datawasdamaged

      - alert: ArchiveFailing
        expr: max_over_time(tallyhall_archive_failing{job="tallyhall"}[15m]) == 1 or increase(tallyhall_archive_read_errors_total{job="tallyhall"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its archive, or read old claims from it."
          runbook: docs/MONITORING.md#archivefailing

      - alert: OldResultsMissing
        expr: tallyhall_missing_blocks{job="tallyhall"} > 0 and changes(tallyhall_missing_blocks{job="tallyhall"}[15m]) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks old results, and has fetched none for a quarter of an hour or more."
          runbook: docs/MONITORING.md#oldresultsmissing

      - alert: ValidatorBehind
        expr: tallyhall_caught_up{job="tallyhall"} == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is not keeping up with the log."
          runbook: docs/MONITORING.md#validatorbehind

      - alert: ValidatorBenched
        expr: tallyhall_benched{job="tallyhall"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is benched."
          runbook: docs/MONITORING.md#validatorbenched

      - alert: ShareMissing
        expr: tallyhall_share_missing{job="tallyhall"} == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no share of the seal's key for the present epoch."
          runbook: docs/MONITORING.md#sharemissing

      - alert: RefusingClaims
        expr: avg_over_time(tallyhall_overloaded{job="tallyhall"}[5m]) > 0.2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing new claims with 429."
          runbook: docs/MONITORING.md#refusingclaims

      - alert: ModelQueueLong
        expr: avg_over_time(tallyhall_model_backlog_seconds{job="tallyhall"}[5m]) > 5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Work queues {{ $value | humanizeDuration }} for the model of {{ $labels.instance }}."
          runbook: docs/MONITORING.md#modelqueuelong

      - alert: ModelFailing
        expr: rate(tallyhall_model_errors_total{job="tallyhall"}[5m]) / rate(tallyhall_model_calls_total{job="tallyhall"}[5m]) > 0.2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the model calls of {{ $labels.instance }} fail."
          runbook: docs/MONITORING.md#modelfailing

      - alert: FetchesFailing
        expr: rate(tallyhall_fetch_errors_total{job="tallyhall"}[5m]) / rate(tallyhall_fetches_total{job="tallyhall"}[5m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the fetches of {{ $labels.instance }} fail."
          runbook: docs/MONITORING.md#fetchesfailing

      - alert: SiteRateTooLow
        expr: rate(tallyhall_fetch_rate_waits_total{job="tallyhall"}[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Claims need more pages than {{ $labels.instance }} may ask of a site."
          runbook: docs/MONITORING.md#siteratetoolow

      - alert: FileDescriptorsLow
        expr: process_open_fds{job="tallyhall"} / process_max_fds{job="tallyhall"} > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its file descriptors."
          runbook: docs/MONITORING.md#filedescriptorslow
