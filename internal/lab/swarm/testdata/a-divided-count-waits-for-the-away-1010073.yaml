# --log-delay 415ms
# Liars who feigned an outage kept a count that a correction had divided from being read again.
name: swarm-1010073
seed: 1010073
duration: 49.175s
drain: 2m0s
cluster:
    validators: 24
    committee: 5
    appeal_window: 5.667s
    max_appeals: 1
    max_age: 4.724s
    speed: thrifty
policies:
    count: 65
    places: 25
    skew: 1.3157
    kinds:
        port_closure: 4
        wildfire_order: 2
    neighbour: 0.6462
load:
    rate: 4.4331
    steps: []
    payable: 0.32
    borderline: 0.0827
    fraud: 0.0338
    unique: 0.9595
    targeted: 0
    pleading: 0.7226
    repeat: 0.1661
    resend: 0.01
    reads: 3.019
appeals:
    share: 0.05
    wronged: 0.6533
    again: 0.0318
stories:
    - at: 26.539s
      claims: 323
      over: 7.856s
      places: 1
      policies: 135
      unique: 0.8824
      payable: 0.7174
      revise_every: 3.481s
      correct_every: 2.68s
      settles_after: 30s
    - at: 9.699s
      claims: 119
      over: 0s
      places: 3
      policies: 2
      unique: 0
      payable: 0.1167
      revise_every: 3s
      correct_every: 9.351s
      settles_after: 31.645s
models: {slots: 159}
faults:
    paused:
        share: 0.125
        for: 10.829s
    liars:
        bribed: 0.0417
        cheat: 0.0417
        spam: 0.0834
        stealth: 0.0417
        withhold: 0.0834
    events:
        - at: 25.42s
          do: web_outage
          share: 0.3307
          for: 4.862s
        - at: 18.325s
          do: partition
          share: 0.1293
          for: 2.649s
    tactic: feign
