# --log-delay 1s
# Readings queued for over a minute after a model outage, in a network that was never swamped.
name: swarm-15433
seed: 15433
duration: 49.076s
drain: 2m0s
cluster: {validators: 4, committee: 6, appeal_window: 1.033s, max_appeals: 2}
policies: {count: 400, places: 1, skew: 1.3202, kinds: {outage_cause: 4, port_closure: 4}}
load: {rate: 13.4485, steps: [], payable: 0.4347, borderline: 0.0597, fraud: 0.2868, unique: 0.2207, resend: 0.01, reads: 2}
appeals: {share: 0.05, wronged: 0.7892, again: 0.262}
stories: []
web: {sources: 2, latency: {median: 153ms, p99: 580ms}, revise_every: 3.276s, stale_up_to: 10.42s, errors: 0.01, misleading: 0.0964, injected: 0.0363}
models: {families: 4, latency: {median: 1s, p99: 4s}, slots: 15, wrong: 0.098, hard: 0.0063, ambiguous: 0.0716, gullible: 0.2, malformed: 0}
faults:
  paused: {share: 0.25, for: 290ms}
  liars: {deceive: 0.25}
  events:
  - {at: 28.139s, do: rollback, share: 0.1423, for: 1.771s}
  - {at: 11.795s, do: model_outage, share: 0.6462, for: 4.791s}
  - {at: 14.723s, do: model_outage, share: 0.192, for: 34.353s}
