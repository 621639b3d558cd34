# --log-delay 182ms
# An ambiguous question went from round to round, each with stretched deadlines, past the drain.
name: swarm-295
seed: 295
duration: 10.342s
drain: 2m5s
cluster: {validators: 11, committee: 9, appeal_window: 1.276s, max_appeals: 1}
policies: {count: 222, places: 36, skew: 0.956, kinds: {flight_delay: 3, outage_cause: 5, port_closure: 2}}
load: {rate: 63.8174, steps: [], payable: 0.2376, borderline: 0.1218, fraud: 0.0234, unique: 0.2206, resend: 0.01, reads: 0.352}
appeals: {share: 0.0385, wronged: 0.9244, again: 0.2176}
stories: []
web: {sources: 6, latency: {median: 84ms, p99: 791ms}, revise_every: 1.837s, stale_up_to: 2.954s, errors: 0.01, misleading: 0, injected: 0.005}
models: {families: 10, latency: {median: 1s, p99: 4s}, slots: 146, wrong: 0, hard: 0.0126, ambiguous: 0.0517, gullible: 0.7541, malformed: 0.2903}
faults:
  paused: {share: 0.2727, for: 1.49s}
  liars: {censor: 0.091, cheat: 0.091, silent: 0.091}
  events:
  - {at: 2.821s, do: model_outage, share: 0.1468, for: 4.543s}
