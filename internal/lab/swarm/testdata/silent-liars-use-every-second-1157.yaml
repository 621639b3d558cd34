# --log-delay 0s
# Their lateness stretched every deadline and earned a second chance, so each ballot took over half a minute.
name: swarm-1157
seed: 1157
duration: 17.203s
drain: 7m16s
cluster: {validators: 37, committee: 1, appeal_window: 9.086s, max_appeals: 4}
policies: {count: 98, places: 4, skew: 1.5716, kinds: {flight_delay: 4, outage_cause: 1, port_closure: 3, wildfire_order: 3}}
load: {rate: 38.3654, steps: [], payable: 0.7037, borderline: 0, fraud: 0.01, unique: 0.6405, resend: 0.2741, reads: 2.5766}
appeals: {share: 0.2457, wronged: 0, again: 0.9247}
stories: []
web: {sources: 2, latency: {median: 150ms, p99: 934ms}, revise_every: 1m0s, stale_up_to: 1.843s, errors: 0.2867, misleading: 0.015, injected: 0.2284}
models: {families: 9, latency: {median: 308ms, p99: 312ms}, slots: 6, wrong: 0.0365, hard: 0.02, ambiguous: 0.0379, gullible: 0.7042, malformed: 0.1035}
faults:
  paused: {share: 0.081, for: 567ms}
  liars: {silent: 0.2973}
  events:
  - {at: 3.899s, do: model_outage, share: 0.088, for: 13.304s}
  - {at: 14.654s, do: web_outage, share: 0.3077, for: 1.597s}
