# --log-delay 210ms
# First answers that met a passing conflict of the sites were final as that.
name: swarm-5034
seed: 5034
duration: 1m25.272s
drain: 8m52s
cluster:
    validators: 16
    committee: 2
    appeal_window: 638ms
    max_appeals: 4
    max_age: 0s
    speed: fast
policies:
    count: 150
    places: 4
    skew: 0.4096
    kinds:
        flight_delay: 2
        port_closure: 2
        wildfire_order: 3
load:
    rate: 3.1352
    steps:
        - at: 1m25.202s
          rate: 12.426
    payable: 0.1
    borderline: 0.01
    fraud: 0.0672
    unique: 0.7104
    targeted: 0
    pleading: 0
    repeat: 0
    resend: 0.0232
    reads: 2.1961
appeals:
    share: 0.051
    wronged: 0.1706
    again: 0.3076
stories:
    - at: 7.3s
      claims: 131
      over: 1m8.19s
      places: 4
      policies: 5
      unique: 0.5
      payable: 0.0027
      revise_every: 14.049s
      correct_every: 20.478s
      settles_after: 51.479s
    - at: 59.432s
      claims: 261
      over: 13.09s
      places: 6
      policies: 21
      unique: 0
      payable: 0.8
      revise_every: 15.352s
      correct_every: 2.288s
      settles_after: 56.906s
web:
    sources: 4
    latency:
        median: 80ms
        p99: 600ms
    revise_every: 18.261s
    stale_up_to: 2.3s
    errors: 0
    misleading: 0.1213
    injected: 0.1985
    silent: 0
models:
    families: 2
    latency:
        median: 4.433s
        p99: 6.007s
    slots: 483
    wrong: 0.006
    hard: 0.1138
    ambiguous: 0.0135
    noise: 0
    sticky: 0
    gullible: 0.0433
    malformed: 0.0189
faults:
    paused:
        share: 0
        for: 876ms
    liars:
        withhold: 0.0625
    events:
        - at: 15.433s
          do: kill
          share: 0.3311
          for: 38.572s
        - at: 35.147s
          do: model_outage
          share: 0.0452
          for: 32.476s
expect:
    cheaters_paid: 0
    contested_undetermined_share: 0.5
    paid_twice: 0
    underpaid: 0
    undetermined_share: 0.005
    undetermined_share_worst_class: 0.02
    violations: 0
    wrong_share: 0.001
    wrong_share_worst_class: 0.003
