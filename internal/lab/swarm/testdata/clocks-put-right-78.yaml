# --log-delay 1s
# Block time ran ahead, and the hall's clock then stood still until true time caught up.
name: swarm-78
seed: 78
duration: 52.841s
drain: 2m0s
cluster: {validators: 4, committee: 1, appeal_window: 0s, max_appeals: 4}
policies: {count: 400, places: 307, skew: 0.3481, kinds: {flight_delay: 2, outage_cause: 5, port_closure: 1, wildfire_order: 5}}
load: {rate: 12.4903, steps: [], payable: 0.5982, borderline: 0.179, fraud: 0.0879, unique: 0.8571, resend: 0.0956, reads: 1.1133}
appeals: {share: 0.05, wronged: 0.5858, again: 0.2788}
stories: []
web: {sources: 3, latency: {median: 277ms, p99: 465ms}, revise_every: 1m0s, stale_up_to: 7.596s, errors: 0.01, misleading: 0.03, injected: 0.005}
models: {families: 2, latency: {median: 346ms, p99: 503ms}, slots: 41, wrong: 0.03, hard: 0.02, ambiguous: 0.005, gullible: 0.2, malformed: 0.1955}
faults:
  paused: {share: 0.25, for: 2.903s}
  liars: {silent: 0.2501}
  events:
  - {at: 38.252s, do: partition, share: 0.4421, for: 14.589s}
  - {at: 4.958s, do: clock_skew, share: 1, for: 45.147s, by: 33m51.142s}
