# --log-delay 1s
# More was let in than the models could do, and each silent leader's replacement joined the same queue.
name: swarm-203
seed: 203
duration: 12.465s
drain: 2m8s
cluster: {validators: 30, committee: 13, appeal_window: 550ms, max_appeals: 1}
policies: {count: 1, places: 164, skew: 1.1642, kinds: {flight_delay: 1, outage_cause: 2}}
load: {rate: 52.9482, steps: [], payable: 0.4687, borderline: 0.0274, fraud: 0.1778, unique: 1, resend: 0.8399, reads: 2}
appeals: {share: 0.119, wronged: 0, again: 0.3614}
stories: []
web: {sources: 3, latency: {median: 242ms, p99: 893ms}, revise_every: 1m0s, stale_up_to: 2s, errors: 0.1092, misleading: 0.0126, injected: 0}
models: {families: 5, latency: {median: 1s, p99: 4s}, slots: 116, wrong: 0.03, hard: 0.1655, ambiguous: 0.0046, gullible: 0.2362, malformed: 0}
faults:
  paused: {share: 0.02, for: 18.778s}
  liars: {equivocate: 0.3001}
  events:
  - {at: 9.438s, do: model_outage, share: 0.0603, for: 1.49s}
