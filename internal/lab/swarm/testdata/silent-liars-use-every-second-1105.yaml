# --log-delay 920ms
# Their lateness stretched every deadline and earned a second chance, so each ballot took over half a minute.
name: swarm-1105
seed: 1105
duration: 11.017s
drain: 2m5s
cluster: {validators: 11, committee: 5, appeal_window: 1.051s, max_appeals: 4}
policies: {count: 180, places: 63, skew: 0.837, kinds: {flight_delay: 2, outage_cause: 5, wildfire_order: 2}}
load: {rate: 60.4631, steps: [{at: 7.958s, rate: 58.4617}], payable: 0.7151, borderline: 0.0258, fraud: 0.2591, unique: 0.3638, resend: 0.1016, reads: 3.2225}
appeals: {share: 0.6317, wronged: 0.082, again: 0.25}
stories: []
web: {sources: 1, latency: {median: 427ms, p99: 806ms}, revise_every: 1m0s, stale_up_to: 1.008s, errors: 0.0082, misleading: 0.0444, injected: 0.0144}
models: {families: 4, latency: {median: 1s, p99: 4s}, slots: 70, wrong: 0.03, hard: 0.0794, ambiguous: 0.0114, gullible: 0.2, malformed: 0.2444}
faults:
  paused: {share: 0.2727, for: 2.97s}
  liars: {silent: 0.2728}
  events:
  - {at: 2.53s, do: rollback, share: 0.1394, for: 8.487s}
  - {at: 1.714s, do: web_outage, share: 0.3065, for: 7.598s}
