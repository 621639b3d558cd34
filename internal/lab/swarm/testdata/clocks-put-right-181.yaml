# --log-delay 1s
# Block time ran ahead, and the hall's clock then stood still until true time caught up.
name: swarm-181
seed: 181
duration: 53.058s
drain: 2m0s
cluster: {validators: 11, committee: 8, appeal_window: 1.826s, max_appeals: 2}
policies: {count: 42, places: 8, skew: 1.9249, kinds: {outage_cause: 2}}
load: {rate: 12.4392, steps: [], payable: 0.1, borderline: 0.01, fraud: 0, unique: 1, resend: 0.01, reads: 0}
appeals: {share: 0.2828, wronged: 0.5175, again: 0.1506}
stories: []
web: {sources: 3, latency: {median: 55ms, p99: 531ms}, revise_every: 1m0.841s, stale_up_to: 7.124s, errors: 0.0167, misleading: 0.0475, injected: 0.0152}
models: {families: 1, latency: {median: 1s, p99: 4s}, slots: 78, wrong: 0.125, hard: 0.0073, ambiguous: 0.005, gullible: 0.1352, malformed: 0.0097}
faults:
  paused: {share: 0.02, for: 7.069s}
  liars: {deceive: 0.091}
  events:
  - {at: 27.361s, do: clock_skew, share: 0.4712, for: 872ms, by: 4m9.034s}
  - {at: 17.768s, do: clock_skew, share: 0.1326, for: 35.29s, by: 2.166s}
  - {at: 9.272s, do: wipe, share: 0.0389, for: 3.746s}
