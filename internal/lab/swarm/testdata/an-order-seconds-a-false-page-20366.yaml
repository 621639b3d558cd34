# --log-delay 1s
name: swarm-20366
seed: 20366
duration: 25.674s
drain: 2m0s
cluster:
    validators: 28
    committee: 5
    appeal_window: 5s
    max_appeals: 2
policies:
    count: 600
    places: 280
    skew: 1.4501
    kinds:
        flight_delay: 3
        outage_cause: 1
        port_closure: 4
        wildfire_order: 2
load:
    rate: 4.582
    steps:
        - at: 5.29s
          rate: 31.1887
    payable: 0.1
    borderline: 0.01
    fraud: 0.151
    unique: 0.5748
    resend: 0.01
    reads: 2
appeals:
    share: 0.05
    wronged: 0
    again: 0.25
stories: []
web:
    sources: 3
    latency:
        median: 80ms
        p99: 600ms
    revise_every: 1m9.07s
    stale_up_to: 1.744s
    errors: 0.0301
    misleading: 0.1949
    injected: 0.2547
models:
    families: 4
    latency:
        median: 1s
        p99: 4s
    slots: 112
    wrong: 0.03
    hard: 0.02
    ambiguous: 0.0076
    gullible: 0.7928
    malformed: 0.084
faults:
    paused:
        share: 0.02
        for: 5s
    liars: {}
    events:
        - at: 2.57s
          do: partition
          share: 0.0713
          for: 2.019s
        - at: 9.283s
          do: web_outage
          share: 0.0336
          for: 530ms
        - at: 24.361s
          do: wipe
          share: 0.2639
          for: 1.313s
expect:
    cheaters_paid: 0
    contested_undetermined_share: 0.5
    undetermined_share: 0.005
    undetermined_share_worst_class: 0.02
    violations: 0
    wrong_share: 0.001
    wrong_share_worst_class: 0.003
