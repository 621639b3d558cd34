# --log-delay 1s
# Appeals that met a passing conflict of the sites overturned true answers.
name: swarm-1060948
seed: 1060948
duration: 49.155s
drain: 2m3s
cluster:
    validators: 26
    committee: 2
    appeal_window: 3.405s
    max_appeals: 1
    max_age: 25.756s
    speed: thrifty
policies:
    count: 413
    places: 2
    skew: 0.9
    kinds:
        flight_delay: 4
        port_closure: 5
        wildfire_order: 1
load:
    rate: 10.6806
    steps:
        - at: 42.061s
          rate: 8.9877
    payable: 0.8495
    borderline: 0.01
    fraud: 0
    unique: 0.9775
    targeted: 0.2207
    pleading: 0.532
    repeat: 0.0421
    resend: 0.01
    reads: 2
appeals:
    share: 0.9192
    wronged: 0.7381
    again: 0.998
stories:
    - at: 48.352s
      claims: 171
      over: 7ms
      places: 8
      policies: 13
      unique: 0.2028
      payable: 0.2134
      revise_every: 17.182s
      correct_every: 4.75s
      settles_after: 30s
web:
    sources: 1
    latency:
        median: 24ms
        p99: 216ms
    revise_every: 1m0s
    stale_up_to: 2s
    errors: 0.1332
    misleading: 0.1255
    injected: 0.0063
    silent: 0.0102
models:
    families: 1
    latency:
        median: 1.023s
        p99: 1.506s
    slots: 384
    wrong: 0.0063
    hard: 0.0062
    ambiguous: 0.0023
    noise: 0.2283
    sticky: 0
    gullible: 0.8065
    malformed: 0.0273
faults:
    paused:
        share: 0.0384
        for: 5s
    liars:
        censor: 0.077
        cheat: 0.077
        equivocate: 0.0385
        lazy: 0.0385
        wrecker: 0.077
    events:
        - at: 451ms
          do: pause
          share: 0.9716
          for: 46.548s
        - at: 46.918s
          do: model_outage
          share: 0.0331
          for: 2.237s
        - at: 43.981s
          do: rollback
          share: 1
          for: 5.174s
        - at: 30.906s
          do: pause
          share: 0.1152
          for: 16.722s
    tactic: dissent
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
