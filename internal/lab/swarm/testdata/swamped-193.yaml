# --log-delay 874ms
# More was let in than the models could do, and each silent leader's replacement joined the same queue.
name: swarm-193
seed: 193
duration: 1m8.738s
drain: 2m10s
cluster: {validators: 10, committee: 1, appeal_window: 3.608s, max_appeals: 3}
policies: {count: 23, places: 15, skew: 0.0713, kinds: {flight_delay: 3, outage_cause: 1, port_closure: 4, wildfire_order: 2}}
load: {rate: 9.6016, steps: [], payable: 0.6827, borderline: 0.01, fraud: 0.1594, unique: 0.4755, resend: 0, reads: 2}
appeals: {share: 0.05, wronged: 0.7148, again: 0.25}
stories: []
web: {sources: 3, latency: {median: 44ms, p99: 130ms}, revise_every: 8.676s, stale_up_to: 0s, errors: 0.0343, misleading: 0.2699, injected: 0.005}
models: {families: 1, latency: {median: 109ms, p99: 310ms}, slots: 2, wrong: 0.079, hard: 0.0318, ambiguous: 0.0029, gullible: 0.1818, malformed: 0}
faults:
  paused: {share: 0.1, for: 375ms}
  liars: {equivocate: 0.1001, lazy: 0.2001}
  events:
  - {at: 25.319s, do: wipe, share: 0.9491, for: 40.612s}
  - {at: 22.608s, do: pause, share: 0.0503, for: 16.868s}
  - {at: 1m1.618s, do: rollback, share: 0.0465, for: 5.911s}
  - {at: 1m1.397s, do: web_outage, share: 1, for: 684ms}
  - {at: 58.82s, do: pause, share: 0.2354, for: 9.918s}
