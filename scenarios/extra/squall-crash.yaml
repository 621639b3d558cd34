# A small catastrophe for five payers. During its payout the figures are corrected, and a validator is killed and restarted.
name: squall-crash
duration: 30s
drain: 90s
cluster: {validators: 7, max_age: 60s}
policies: {count: 25000, places: 50, payers: 5, watched: 0.9, watch_every: 10s}
load: {rate: 5, unique: 0.2}
catastrophes:
  - {at: 5s, places: 20, policies: 20000, correct_after: 10s}
faults:
  events:
    - {at: 18s, do: kill, share: 0.15, for: 5s}
expect: {watch_last_s: 90, refused_share: 0}
