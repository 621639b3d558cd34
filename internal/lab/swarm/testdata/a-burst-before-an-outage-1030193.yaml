# --log-delay 221ms
# Dear questions were taken faster than the models could answer them, and an outage hid the queue.
name: swarm-1030193
seed: 1030193
duration: 43.036s
drain: 2m7s
cluster:
    validators: 35
    committee: 5
    appeal_window: 0s
    max_appeals: 1
    max_age: 2.42s
    speed: thrifty
policies:
    count: 293
    places: 144
    skew: 0
    kinds:
        port_closure: 1
        wildfire_order: 1
    neighbour: 0.6863
load:
    rate: 15.3359
    steps: []
    payable: 0.7117
    borderline: 0.01
    fraud: 0.0378
    unique: 1
    targeted: 0.9741
    pleading: 0.1912
    repeat: 0.2879
    resend: 0.288
    reads: 0.34
appeals:
    share: 0.0783
    wronged: 0.1269
    again: 0.5859
stories: []
web:
    sources: 6
    latency:
        median: 231ms
        p99: 886ms
    revise_every: 29.081s
    stale_up_to: 820ms
    errors: 0.0579
    misleading: 0.0673
    injected: 0.0557
    silent: 0.0321
models:
    families: 11
    latency:
        median: 1s
        p99: 4s
    slots: 22
    wrong: 0.03
    hard: 0.0349
    ambiguous: 0.005
    noise: 0
    sticky: 0.3259
    gullible: 0.2
    malformed: 0.0446
faults:
    paused:
        share: 0.2285
        for: 5s
    liars:
        bribed: 0.0572
        cheat: 0.0286
        contrarian: 0.0858
        silent: 0.1143
        stealth: 0.0286
    events:
        - at: 42.608s
          do: web_outage
          share: 0.8942
          for: 428ms
        - at: 35.186s
          do: web_outage
          share: 0.1127
          for: 4.75s
        - at: 25.804s
          do: web_outage
          share: 0.1418
          for: 17.232s
        - at: 25.406s
          do: kill
          share: 0.9788
          for: 14.273s
    tactic: ambush
