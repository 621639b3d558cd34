# --log-delay 1s
# More was let in than the models could do, and each silent leader's replacement joined the same queue.
name: swarm-55
seed: 55
duration: 26.818s
drain: 2m0s
cluster: {validators: 30, committee: 5, appeal_window: 5s, max_appeals: 2}
policies: {count: 600, places: 300, skew: 0.9, kinds: {flight_delay: 3, outage_cause: 1, port_closure: 4, wildfire_order: 2}}
load: {rate: 24.6103, steps: [], payable: 0.1, borderline: 0.01, fraud: 0.01, unique: 1, resend: 0.01, reads: 0.8417}
appeals: {share: 0.05, wronged: 0, again: 0.25}
stories: []
web: {sources: 3, latency: {median: 80ms, p99: 600ms}, revise_every: 10.792s, stale_up_to: 7.712s, errors: 0.01, misleading: 0.03, injected: 0.005}
models: {families: 4, latency: {median: 1s, p99: 4s}, slots: 21, wrong: 0.03, hard: 0.02, ambiguous: 0.005, gullible: 0.2, malformed: 0.01}
faults:
  paused: {share: 0.2, for: 323ms}
  liars: {censor: 0.0334, cheat: 0.0334, deceive: 0.0334, equivocate: 0.0334, lazy: 0.0334,
    silent: 0.0334, sleeper: 0.0334, withhold: 0.0667}
  events:
  - {at: 6.887s, do: partition, share: 0.2265, for: 19.931s}
  - {at: 18.504s, do: partition, share: 0.1358, for: 2.255s}
  - {at: 20.497s, do: wipe, share: 0.5046, for: 6.058s}
