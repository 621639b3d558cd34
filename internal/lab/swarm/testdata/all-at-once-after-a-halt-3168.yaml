# --log-delay 185ms
# Readings that had queued were taken for slow models, and so lengthened the lifetime that should have shed the load.
name: swarm-3168
seed: 3168
duration: 30.437s
drain: 2m0s
cluster: {validators: 39, committee: 2, appeal_window: 5s, max_appeals: 0}
policies: {count: 6, places: 4, skew: 0.9, kinds: {flight_delay: 1, outage_cause: 3, port_closure: 1, wildfire_order: 2}}
load: {rate: 15.6388, steps: [], payable: 0.5561, borderline: 0.01, fraud: 0.0157, unique: 0.674, resend: 0.0209, reads: 2}
appeals: {share: 0.0421, wronged: 0, again: 0.25}
stories:
- {at: 18.959s, claims: 184, over: 739ms, places: 2, policies: 1, unique: 0.211, payable: 0.5914, revise_every: 587ms, correct_every: 10s, settles_after: 30s}
web: {sources: 3, latency: {median: 222ms, p99: 362ms}, revise_every: 3.358s, stale_up_to: 6.285s, errors: 0, misleading: 0, injected: 0.4661}
models: {families: 1, latency: {median: 1s, p99: 4s}, slots: 13, wrong: 0.0423, hard: 0.02, ambiguous: 0.0084, gullible: 0.2, malformed: 0}
faults:
  paused: {share: 0, for: 275ms}
  liars: {}
  events:
  - {at: 4.938s, do: kill, share: 1, for: 14.258s}
  - {at: 19.515s, do: clock_skew, share: 0.7647, for: 3.492s, by: -17.851s}
  - {at: 29.057s, do: model_outage, share: 0.2177, for: 1.38s}
  - {at: 1.586s, do: pause, share: 0.3784, for: 28.851s}
