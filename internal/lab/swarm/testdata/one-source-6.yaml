# --log-delay 105ms
# The examples refused a world with a single site, so the network could not be founded.
name: swarm-6
seed: 6
duration: 28.711s
drain: 5m54s
cluster: {validators: 35, committee: 2, appeal_window: 1.077s, max_appeals: 3}
policies: {count: 444, places: 1, skew: 1.6798, kinds: {flight_delay: 3, outage_cause: 2, port_closure: 2}}
load: {rate: 21.1227, steps: [{at: 15.243s, rate: 9.3573}], payable: 0.7367, borderline: 0.0729, fraud: 0.0337, unique: 0, resend: 0.3988, reads: 0.1921}
appeals: {share: 0.9224, wronged: 0.5112, again: 0.7068}
stories:
- {at: 4.373s, claims: 112, over: 0s, places: 17, policies: 53, unique: 0.1098, payable: 0.8, revise_every: 3s, correct_every: 9.457s, settles_after: 13.647s}
- {at: 7.88s, claims: 100, over: 2.848s, places: 1, policies: 14, unique: 0.5, payable: 0.3587, revise_every: 4.595s, correct_every: 10s, settles_after: 8.345s}
web: {sources: 1, latency: {median: 24ms, p99: 50ms}, revise_every: 1m0s, stale_up_to: 493ms, errors: 0.01, misleading: 0.0879, injected: 0.4536}
models: {families: 5, latency: {median: 2.948s, p99: 8.399s}, slots: 47, wrong: 0.0063, hard: 0, ambiguous: 0, gullible: 0.1176, malformed: 0.1474}
faults:
  paused: {share: 0.2857, for: 2.511s}
  liars: {equivocate: 0.1429}
  events:
  - {at: 4.001s, do: pause, share: 0.0398, for: 1.58s}
