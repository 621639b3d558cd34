# --log-delay 2.894s
name: swarm-2759
seed: 2759
duration: 16.843s
drain: 5m47s
cluster:
    validators: 30
    committee: 1
    appeal_window: 750ms
    max_appeals: 0
policies:
    count: 6
    places: 2
    skew: 1.1767
    kinds:
        flight_delay: 1
        outage_cause: 5
        port_closure: 4
load:
    rate: 143.9767
    steps: []
    payable: 0.1
    borderline: 0.01
    fraud: 0.0138
    unique: 1
    resend: 0.0199
    reads: 0.1062
appeals:
    share: 0
    wronged: 0.9602
    again: 0.25
stories: []
web:
    sources: 3
    latency:
        median: 80ms
        p99: 600ms
    revise_every: 32.59s
    stale_up_to: 7.839s
    errors: 0.01
    misleading: 0.3504
    injected: 0.2379
models:
    families: 1
    latency:
        median: 385ms
        p99: 942ms
    slots: 384
    wrong: 0
    hard: 0.0504
    ambiguous: 0.0063
    gullible: 0.8398
    malformed: 0.01
faults:
    paused:
        share: 0.0666
        for: 1.122s
    liars: {}
    events:
        - at: 1.885s
          do: web_outage
          share: 1
          for: 2.001s
        - at: 2.979s
          do: rollback
          share: 0.5326
          for: 6.843s
expect:
    cheaters_paid: 0
    contested_undetermined_share: 0.5
    undetermined_share: 0.005
    undetermined_share_worst_class: 0.02
    violations: 0
    wrong_share: 0.001
    wrong_share_worst_class: 0.003
