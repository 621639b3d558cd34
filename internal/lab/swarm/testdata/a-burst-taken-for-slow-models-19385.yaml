# --log-delay 1.1s
# A story broke while validators were down, and the readings that waited made the lifetime 244 s.
name: swarm-19385
seed: 19385
duration: 1m0.988s
drain: 3m38s
cluster: {validators: 23, committee: 1, appeal_window: 959ms, max_appeals: 1}
policies: {count: 600, places: 2, skew: 1.1127, kinds: {flight_delay: 3, wildfire_order: 2}}
load: {rate: 6.8374, steps: [], payable: 0.1, borderline: 0.01, fraud: 0.0916, unique: 0.8375, resend: 0.01, reads: 2}
appeals: {share: 0.816, wronged: 0.5445, again: 0.25}
stories: [{at: 46.478s, claims: 243, over: 8.045s, places: 5, policies: 2, unique: 0.125, payable: 0.8, revise_every: 5.117s, correct_every: 10s, settles_after: 30s}]
web: {sources: 2, latency: {median: 722ms, p99: 1.64s}, revise_every: 1.876s, stale_up_to: 3.607s, errors: 0.0851, misleading: 0.03, injected: 0.1213}
models: {families: 4, latency: {median: 1.157s, p99: 6.732s}, slots: 36, wrong: 0, hard: 0.0082, ambiguous: 0.005, gullible: 0.7863, malformed: 0.1692}
faults:
  paused: {share: 0.3043, for: 1.603s}
  liars: {contrarian: 0.087, silent: 0.174}
  events:
  - {at: 41.983s, do: kill, share: 0.479, for: 519ms}
  - {at: 40.644s, do: wipe, share: 0.2317, for: 20.344s}
