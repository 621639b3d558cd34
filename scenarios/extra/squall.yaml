# A small catastrophe that is corrected during its payout, for three payers. It runs in under a minute.
name: squall
duration: 20s
drain: 90s
cluster: {validators: 7, max_age: 60s}
policies: {count: 5000, places: 40, payers: 3, watched: 0.9, watch_every: 10s}
load: {rate: 5, unique: 0.2}
catastrophes:
  - {at: 5s, places: 8, policies: 2000, correct_after: 10s}
expect: {watch_last_s: 90}
