# --log-delay 476ms
# Readings that had waited out a web outage were taken for slow models, and made the lifetime 169 s.
name: swarm-14356
seed: 14356
duration: 10.524s
drain: 2m21s
cluster: {validators: 4, committee: 5, appeal_window: 11.72s, max_appeals: 1}
policies: {count: 400, places: 40, skew: 0.9, kinds: {outage_cause: 2, port_closure: 4}}
load: {rate: 82.2536, steps: [{at: 7.509s, rate: 14.0489}], payable: 0.1158, borderline: 0.0532, fraud: 0.01, unique: 1, resend: 0.3866, reads: 2}
appeals: {share: 0.05, wronged: 0.8578, again: 0.4184}
stories: []
web: {sources: 3, latency: {median: 450ms, p99: 1.302s}, revise_every: 6.628s, stale_up_to: 14.518s, errors: 0.2812, misleading: 0.2282, injected: 0.005}
models: {families: 4, latency: {median: 1s, p99: 4s}, slots: 400, wrong: 0, hard: 0.02, ambiguous: 0.005, gullible: 0.6454, malformed: 0.01}
faults:
  paused: {share: 0.02, for: 5s}
  liars: {}
  events:
  - {at: 4.669s, do: partition, share: 0.0913, for: 4.552s}
  - {at: 3.093s, do: clock_skew, share: 0.5477, for: 7.431s, by: -39.453s}
  - {at: 4.701s, do: web_outage, share: 1, for: 5.823s}
  - {at: 228ms, do: web_outage, share: 1, for: 5.27s}
  - {at: 4.209s, do: web_outage, share: 0.7375, for: 6.315s}
  - {at: 5.322s, do: partition, share: 0.6163, for: 5.202s}
