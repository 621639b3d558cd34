# --log-delay 1.121s
name: swarm-16299
seed: 16299
duration: 10.575s
drain: 8m36s
cluster:
    validators: 29
    committee: 5
    appeal_window: 1.753s
    max_appeals: 1
policies:
    count: 594
    places: 132
    skew: 1.0553
    kinds:
        flight_delay: 3
        wildfire_order: 4
load:
    rate: 18.6253
    steps:
        - at: 2.284s
          rate: 74.4732
    payable: 0.1
    borderline: 0.0302
    fraud: 0.0579
    unique: 1
    resend: 0.0101
    reads: 2
appeals:
    share: 0.05
    wronged: 0.8259
    again: 0.25
stories: []
web:
    sources: 3
    latency:
        median: 80ms
        p99: 600ms
    revise_every: 1m0s
    stale_up_to: 660ms
    errors: 0.01
    misleading: 0.3625
    injected: 0.4504
models:
    families: 3
    latency:
        median: 3.064s
        p99: 19.185s
    slots: 742
    wrong: 0.0631
    hard: 0.1992
    ambiguous: 0.005
    gullible: 0.8691
    malformed: 0.01
faults:
    paused:
        share: 0.02
        for: 5s
    liars:
        cheat: 0.0345
        contrarian: 0.0345
        deceive: 0.0345
        equivocate: 0.0345
    events:
        - at: 4.376s
          do: clock_skew
          share: 0.2247
          for: 6.199s
          by: -2m2.091s
        - at: 8.562s
          do: wipe
          share: 0.1933
          for: 2.013s
        - at: 5.799s
          do: wipe
          share: 0.0834
          for: 4.776s
        - at: 5.274s
          do: clock_skew
          share: 0.5677
          for: 1.629s
          by: 647ms
expect:
    cheaters_paid: 0
    contested_undetermined_share: 0.5
    undetermined_share: 0.005
    undetermined_share_worst_class: 0.02
    violations: 0
    wrong_share: 0.001
    wrong_share_worst_class: 0.003
