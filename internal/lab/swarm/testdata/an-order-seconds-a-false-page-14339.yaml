# --log-delay 410ms
name: swarm-14339
seed: 14339
duration: 42.124s
drain: 2m0s
cluster:
    validators: 40
    committee: 9
    appeal_window: 1.56s
    max_appeals: 2
policies:
    count: 125
    places: 20
    skew: 0.37
    kinds:
        flight_delay: 2
        outage_cause: 2
        port_closure: 5
        wildfire_order: 2
load:
    rate: 15.668
    steps: []
    payable: 0.6045
    borderline: 0.0157
    fraud: 0.0347
    unique: 0.2244
    resend: 0.2865
    reads: 3.9398
appeals:
    share: 0.075
    wronged: 0.0777
    again: 0.4529
stories: []
web:
    sources: 3
    latency:
        median: 494ms
        p99: 939ms
    revise_every: 23.527s
    stale_up_to: 2s
    errors: 0.2483
    misleading: 0.4061
    injected: 0.1769
models:
    families: 2
    latency:
        median: 204ms
        p99: 221ms
    slots: 1
    wrong: 0.0082
    hard: 0.02
    ambiguous: 0
    gullible: 0.9892
    malformed: 0.009
faults:
    paused:
        share: 0.025
        for: 3.848s
    liars: {}
    events:
        - at: 39.453s
          do: pause
          share: 0.3953
          for: 1.086s
        - at: 5.87s
          do: kill
          share: 0.2213
          for: 27.979s
expect:
    cheaters_paid: 0
    contested_undetermined_share: 0.5
    undetermined_share: 0.005
    undetermined_share_worst_class: 0.02
    violations: 0
    wrong_share: 0.001
    wrong_share_worst_class: 0.003
