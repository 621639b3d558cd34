# --log-delay 1s
# With three of eleven validators always paused, one question outlasted the drain.
name: swarm-866
seed: 866
duration: 11.936s
drain: 2m0s
cluster: {validators: 11, committee: 1, appeal_window: 5s, max_appeals: 2}
policies: {count: 600, places: 110, skew: 0.9, kinds: {flight_delay: 3, outage_cause: 1, port_closure: 4, wildfire_order: 2}}
load: {rate: 55.2949, steps: [], payable: 0.1, borderline: 0.01, fraud: 0.01, unique: 1, resend: 0.0621, reads: 0}
appeals: {share: 0.0773, wronged: 0, again: 0.9196}
stories: []
web: {sources: 3, latency: {median: 80ms, p99: 600ms}, revise_every: 1m22.037s, stale_up_to: 2s, errors: 0.0083, misleading: 0.0461, injected: 0.005}
models: {families: 4, latency: {median: 1s, p99: 4s}, slots: 384, wrong: 0.03, hard: 0.1109, ambiguous: 0.005, gullible: 0.2, malformed: 0.01}
faults:
  paused: {share: 0.2727, for: 5s}
  liars: {deceive: 0.18189999999999998, silent: 0.091}
  events:
  - {at: 11.916s, do: pause, share: 0.13, for: 20ms}
  - {at: 9.324s, do: wipe, share: 0.3539, for: 2.612s}
  - {at: 8.187s, do: kill, share: 0.1236, for: 1.324s}
