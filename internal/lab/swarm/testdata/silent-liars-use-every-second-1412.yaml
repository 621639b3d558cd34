# --log-delay 1s
# Their lateness stretched every deadline and earned a second chance, so each ballot took over half a minute.
name: swarm-1412
seed: 1412
duration: 49.51s
drain: 2m0s
cluster: {validators: 37, committee: 5, appeal_window: 5s, max_appeals: 2}
policies: {count: 4, places: 370, skew: 0.9, kinds: {flight_delay: 5, outage_cause: 4, port_closure: 4, wildfire_order: 1}}
load: {rate: 13.3306, steps: [], payable: 0.1, borderline: 0.0179, fraud: 0.01, unique: 1, resend: 0.1892, reads: 3.2535}
appeals: {share: 0.05, wronged: 0.0951, again: 0.25}
stories: []
web: {sources: 1, latency: {median: 80ms, p99: 600ms}, revise_every: 37.131s, stale_up_to: 2s, errors: 0.01, misleading: 0.03, injected: 0.005}
models: {families: 2, latency: {median: 1s, p99: 4s}, slots: 384, wrong: 0.03, hard: 0.02, ambiguous: 0.0124, gullible: 0.2, malformed: 0.01}
faults:
  paused: {share: 0.02, for: 5s}
  liars: {silent: 0.3244}
  events:
  - {at: 2.728s, do: pause, share: 0.0435, for: 44.126s}
  - {at: 19.607s, do: kill, share: 0.3958, for: 24.529s}
  - {at: 10.974s, do: rollback, share: 1, for: 5.532s}
  - {at: 42.369s, do: rollback, share: 0.329, for: 7.141s}
