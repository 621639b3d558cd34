# --log-delay 340ms
# A question outlasted the drain while each of its four appeals could have 30 s past the lifetime.
name: swarm-2302
seed: 2302
duration: 19.591s
drain: 2m0s
cluster:
    validators: 38
    committee: 5
    appeal_window: 1.401s
    max_appeals: 4
policies:
    count: 1
    places: 16
    skew: 1.9709
    kinds:
        flight_delay: 2
load:
    rate: 33.6889
    steps: []
    payable: 0.196
    borderline: 0.035
    fraud: 0.1004
    unique: 0.4878
    resend: 0.01
    reads: 1.0681
appeals:
    share: 0.05
    wronged: 0.603
    again: 0.7692
stories: []
web:
    sources: 3
    latency:
        median: 168ms
        p99: 294ms
    revise_every: 8.048s
    stale_up_to: 2s
    errors: 0.01
    misleading: 0.0179
    injected: 0.0191
models:
    families: 4
    latency:
        median: 655ms
        p99: 1.318s
    slots: 10
    wrong: 0.0238
    hard: 0.0257
    ambiguous: 0.005
    gullible: 0.3834
    malformed: 0.016
faults:
    paused:
        share: 0.3157
        for: 6.554s
    liars:
        equivocate: 0.1053
        silent: 0.1316
        spam: 0.0527
        withhold: 0.0264
    events:
        - at: 14.202s
          do: pause
          share: 0.1308
          for: 1.667s
        - at: 3.605s
          do: clock_skew
          share: 0.3307
          for: 1.302s
          by: 11.843s
        - at: 13.754s
          do: web_outage
          share: 0.0312
          for: 730ms
        - at: 19.269s
          do: rollback
          share: 0.4309
          for: 322ms
expect:
    cheaters_paid: 0
    contested_undetermined_share: 0.5
    undetermined_share: 0.005
    undetermined_share_worst_class: 0.02
    violations: 0
    wrong_share: 0.001
    wrong_share_worst_class: 0.003
