# --log-delay 1s
# Lazy liars have no queue, so they let in all that honest nodes refused.
name: swarm-124
seed: 124
duration: 58.868s
drain: 3m5s
cluster: {validators: 20, committee: 5, appeal_window: 15.433s, max_appeals: 1}
policies: {count: 600, places: 200, skew: 0.9, kinds: {outage_cause: 5, port_closure: 2}}
load: {rate: 11.2115, steps: [], payable: 0.1, borderline: 0.1005, fraud: 0.0455, unique: 1, resend: 0.01, reads: 2}
appeals: {share: 0.05, wronged: 0, again: 0.25}
stories: []
web: {sources: 4, latency: {median: 26ms, p99: 26ms}, revise_every: 1m0s, stale_up_to: 3.255s, errors: 0.01, misleading: 0.03, injected: 0.005}
models: {families: 10, latency: {median: 533ms, p99: 5.02s}, slots: 6, wrong: 0.0572, hard: 0.02, ambiguous: 0.0318, gullible: 0.6376, malformed: 0.01}
faults:
  paused: {share: 0.25, for: 5s}
  liars: {lazy: 0.3001}
  events:
  - {at: 21.71s, do: pause, share: 0.06, for: 37.158s}
