# --log-delay 275ms
# A burst came while most validators were down, so no queue showed how much work it was.
name: swarm-720874
seed: 720874
duration: 20.42s
drain: 2m0s
cluster:
    validators: 23
    committee: 5
    appeal_window: 0s
    max_appeals: 4
    max_age: 1.847s
    speed: fast
policies:
    count: 600
    places: 284
    skew: 1.8524
    kinds:
        flight_delay: 3
        outage_cause: 1
        port_closure: 4
        wildfire_order: 2
load:
    rate: 38.0257
    steps:
        - at: 9.779s
          rate: 154.2284
    payable: 0.5979
    borderline: 0.0214
    fraud: 0.0672
    unique: 1
    targeted: 0.0132
    pleading: 0
    repeat: 0.0436
    resend: 0.01
    reads: 2.1538
appeals:
    share: 0.884
    wronged: 0.2137
    again: 0.25
stories: []
web:
    sources: 1
    latency:
        median: 80ms
        p99: 600ms
    revise_every: 9.788s
    stale_up_to: 2.624s
    errors: 0.01
    misleading: 0.03
    injected: 0.005
    silent: 0.0109
models:
    families: 5
    latency:
        median: 1s
        p99: 4s
    slots: 19
    wrong: 0
    hard: 0.02
    ambiguous: 0.005
    noise: 0.455
    sticky: 0
    gullible: 0.8452
    malformed: 0.01
faults:
    paused:
        share: 0.02
        for: 446ms
    liars:
        cheat: 0.0435
        lazy: 0.0435
        spam: 0.0435
        withhold: 0.0435
    events:
        - at: 681ms
          do: partition
          share: 0.1123
          for: 1.951s
        - at: 1.117s
          do: web_outage
          share: 0.8756
          for: 19.303s
        - at: 9.507s
          do: kill
          share: 0.8819
          for: 10.913s
    tactic: mute
