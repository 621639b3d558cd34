# --log-delay 795ms
# A burst was on the log before any node's queue could show it, and outlasted the drain.
name: swarm-91
seed: 91
duration: 56.576s
drain: 2m0s
cluster: {validators: 24, committee: 2, appeal_window: 5.645s, max_appeals: 0}
policies: {count: 72, places: 240, skew: 0.9, kinds: {flight_delay: 3, outage_cause: 1, port_closure: 4, wildfire_order: 2}}
load: {rate: 36.8707, steps: [], payable: 0.8718, borderline: 0.01, fraud: 0, unique: 1, resend: 0, reads: 0.6209}
appeals: {share: 0.05, wronged: 0.4031, again: 0.1372}
stories:
- {at: 40.602s, claims: 1062, over: 1.16s, places: 9, policies: 11, unique: 0.5, payable: 0.8, revise_every: 3s, correct_every: 10s, settles_after: 30s}
web: {sources: 4, latency: {median: 80ms, p99: 600ms}, revise_every: 6.536s, stale_up_to: 2s, errors: 0.01, misleading: 0.2777, injected: 0.005}
models: {families: 12, latency: {median: 1s, p99: 4s}, slots: 32, wrong: 0.0215, hard: 0.02, ambiguous: 0.0315, gullible: 0.2, malformed: 0.0057}
faults:
  paused: {share: 0.25, for: 10.307s}
  liars: {cheat: 0.0417, spam: 0.1251, withhold: 0.1251}
  events:
  - {at: 47.427s, do: kill, share: 0.0376, for: 4.811s}
  - {at: 747ms, do: web_outage, share: 0.0811, for: 3.376s}
  - {at: 38.741s, do: clock_skew, share: 0.4331, for: 12.16s, by: 1m15.735s}
  - {at: 53.097s, do: clock_skew, share: 0.5475, for: 3.479s, by: 557ms}
