# --log-delay 1s
# More was let in than the models could do, and each silent leader's replacement joined the same queue.
name: swarm-232
seed: 232
duration: 41.981s
drain: 2m25s
cluster: {validators: 33, committee: 22, appeal_window: 5s, max_appeals: 2}
policies: {count: 578, places: 291, skew: 1.474, kinds: {flight_delay: 2, outage_cause: 1, port_closure: 3}}
load: {rate: 15.7213, steps: [], payable: 0.6521, borderline: 0.01, fraud: 0.019, unique: 1, resend: 0.833, reads: 0.2594}
appeals: {share: 0.0657, wronged: 0.6619, again: 0.0762}
stories: []
web: {sources: 1, latency: {median: 11ms, p99: 18ms}, revise_every: 3.177s, stale_up_to: 2.647s, errors: 0.01, misleading: 0, injected: 0.005}
models: {families: 5, latency: {median: 572ms, p99: 5.541s}, slots: 1, wrong: 0.0237, hard: 0.0075, ambiguous: 0.014, gullible: 0.3787, malformed: 0.0066}
faults:
  paused: {share: 0.0303, for: 2.173s}
  liars: {censor: 0.2122}
  events:
  - {at: 39.007s, do: rollback, share: 0.1446, for: 2.974s}
  - {at: 18.498s, do: kill, share: 0.079, for: 975ms}
  - {at: 15.904s, do: model_outage, share: 1, for: 5.424s}
  - {at: 6.555s, do: model_outage, share: 0.2558, for: 9.876s}
  - {at: 39.543s, do: partition, share: 0.6749, for: 2.438s}
