# --log-delay 1s
# Block time ran ahead, and the hall's clock then stood still until true time caught up.
name: swarm-207
seed: 207
duration: 46.2s
drain: 2m0s
cluster: {validators: 32, committee: 25, appeal_window: 5s, max_appeals: 2}
policies: {count: 600, places: 320, skew: 1.8888, kinds: {outage_cause: 4}}
load: {rate: 14.2857, steps: [], payable: 0.1, borderline: 0.01, fraud: 0.2272, unique: 0.987, resend: 0.01, reads: 0.4157}
appeals: {share: 0.4101, wronged: 0.6487, again: 0.25}
stories: []
web: {sources: 3, latency: {median: 80ms, p99: 600ms}, revise_every: 1m0s, stale_up_to: 0s, errors: 0.1293, misleading: 0.3212, injected: 0.005}
models: {families: 4, latency: {median: 1s, p99: 4s}, slots: 384, wrong: 0.03, hard: 0.02, ambiguous: 0.005, gullible: 0.2, malformed: 0.01}
faults:
  paused: {share: 0.02, for: 9.886s}
  liars: {cheat: 0.0626, contrarian: 0.0626, deceive: 0.0938, equivocate: 0.0313, silent: 0.0313, spam: 0.0313}
  events:
  - {at: 2.491s, do: clock_skew, share: 1, for: 16.727s, by: 37m47.141s}
