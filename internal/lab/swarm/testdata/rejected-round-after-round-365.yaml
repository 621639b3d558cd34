# --log-delay 1s
# One liar and one misreading, among four validators, felled twelve answers in turn, which took longer than the drain.
name: swarm-365
seed: 365
duration: 57.423s
drain: 2m0s
cluster: {validators: 4, committee: 25, appeal_window: 5s, max_appeals: 1}
policies: {count: 57, places: 1, skew: 0, kinds: {flight_delay: 3, outage_cause: 1, port_closure: 4, wildfire_order: 2}}
load: {rate: 4.3056, steps: [{at: 37.484s, rate: 15.8282}], payable: 0.1, borderline: 0.01, fraud: 0.043, unique: 0.7617, resend: 0.0211, reads: 0.5688}
appeals: {share: 0.5476, wronged: 0.3531, again: 0.8774}
stories:
- {at: 47.374s, claims: 183, over: 3.63s, places: 6, policies: 2, unique: 0.2624, payable: 0.4426, revise_every: 4.097s, correct_every: 16.542s,
  settles_after: 7.563s}
web: {sources: 5, latency: {median: 80ms, p99: 600ms}, revise_every: 9.168s, stale_up_to: 2s, errors: 0.01, misleading: 0.0362, injected: 0.014}
models: {families: 10, latency: {median: 1s, p99: 4s}, slots: 384, wrong: 0.0259, hard: 0.1407, ambiguous: 0.005, gullible: 0.2, malformed: 0.1176}
faults:
  paused: {share: 0.02, for: 5s}
  liars: {equivocate: 0.25}
  events:
  - {at: 34.495s, do: wipe, share: 0.0336, for: 22.928s}
