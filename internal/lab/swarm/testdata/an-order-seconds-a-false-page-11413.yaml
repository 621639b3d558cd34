# --log-delay 1s
name: swarm-11413
seed: 11413
duration: 31.601s
drain: 2m0s
cluster:
    validators: 31
    committee: 5
    appeal_window: 5s
    max_appeals: 2
policies:
    count: 146
    places: 310
    skew: 0.9
    kinds:
        flight_delay: 3
        outage_cause: 1
        port_closure: 4
        wildfire_order: 2
load:
    rate: 20.8854
    steps: []
    payable: 0.1
    borderline: 0.01
    fraud: 0.01
    unique: 0.094
    resend: 0.3665
    reads: 2
appeals:
    share: 0.5303
    wronged: 0
    again: 0.2253
stories: []
web:
    sources: 3
    latency:
        median: 67ms
        p99: 414ms
    revise_every: 1m0s
    stale_up_to: 2s
    errors: 0.01
    misleading: 0.03
    injected: 0.0884
models:
    families: 4
    latency:
        median: 1s
        p99: 4s
    slots: 384
    wrong: 0.03
    hard: 0.02
    ambiguous: 0.005
    gullible: 0.8441
    malformed: 0.1344
faults:
    paused:
        share: 0.02
        for: 5s
    liars: {}
    events:
        - at: 17.737s
          do: pause
          share: 0.1168
          for: 2.485s
        - at: 23.688s
          do: partition
          share: 0.1693
          for: 6.51s
        - at: 18.153s
          do: partition
          share: 0.174
          for: 13.136s
        - at: 15.697s
          do: model_outage
          share: 0.0835
          for: 3.124s
        - at: 11.454s
          do: web_outage
          share: 0.1213
          for: 6.086s
expect:
    cheaters_paid: 0
    contested_undetermined_share: 0.5
    undetermined_share: 0.005
    undetermined_share_worst_class: 0.02
    violations: 0
    wrong_share: 0.001
    wrong_share_worst_class: 0.003
