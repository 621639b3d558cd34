# --log-delay 1s
# Block time ran ahead, and the hall's clock then stood still until true time caught up.
name: swarm-14
seed: 14
duration: 33.925s
drain: 3m0s
cluster: {validators: 5, committee: 5, appeal_window: 5s, max_appeals: 3}
policies: {count: 3, places: 49, skew: 0.9, kinds: {flight_delay: 3, outage_cause: 1, port_closure: 4, wildfire_order: 2}}
load: {rate: 35.0851, steps: [{at: 10.962s, rate: 8.1607}], payable: 0.1, borderline: 0.01, fraud: 0.01, unique: 1, resend: 0.01, reads: 2}
appeals: {share: 0.05, wronged: 0, again: 0.25}
stories:
- {at: 10.703s, claims: 88, over: 10.242s, places: 14, policies: 7, unique: 0.5, payable: 0.4484, revise_every: 3s, correct_every: 10s, settles_after: 30s}
web: {sources: 3, latency: {median: 80ms, p99: 600ms}, revise_every: 1m0s, stale_up_to: 2s, errors: 0.0294, misleading: 0.03, injected: 0.0249}
models: {families: 4, latency: {median: 1s, p99: 4s}, slots: 384, wrong: 0.03, hard: 0.02, ambiguous: 0.005, gullible: 0.2, malformed: 0.0284}
faults:
  paused: {share: 0.02, for: 5s}
  liars: {lazy: 0.2001}
  events:
  - {at: 25.52s, do: clock_skew, share: 0.4693, for: 1.66s, by: 8m41.78s}
