# Many validators stop together for a moment, as they do on busy shared hosts.
name: hiccups
seed: 31
duration: 60s
load: {rate: 2300}
faults:
  events:
    - {at: 12s, do: pause, share: 0.28, for: 2s}
    - {at: 25s, do: pause, share: 0.6, for: 3s}
    - {at: 38s, do: pause, share: 0.15, for: 2s}
    - {at: 41s, do: pause, share: 0.15, for: 2s}
    - {at: 44s, do: pause, share: 0.15, for: 2s}
expect: {refused_share: 0}
