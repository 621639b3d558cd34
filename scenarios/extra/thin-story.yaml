# The story of the peak among 400, with a quarter of its traffic and slots. Run it with `sim --loop thin=4`.
# Its traffic is more skewed, so that as much of it is on busy contracts as at the full rate.
name: thin-story
seed: 1
duration: 50s
drain: 60s
cluster: {patience: 90s}
policies: {skew: 1.0}
load: {rate: 500}
models: {slots: 96}
stories:
  - {at: 5s, claims: 5600, over: 45s, places: 10, settles_after: 22s}
