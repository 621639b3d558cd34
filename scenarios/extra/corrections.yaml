# A sharp story, whose facts are corrected every few seconds while the claims pour in. The pages follow each correction at once.
name: corrections
seed: 31
duration: 60s
load: {rate: 100}
stories:
  - {at: 5s, claims: 6000, over: 50s, places: 20, revise_every: 0s, correct_every: 4s}
expect: {undetermined_share: 0.001, undetermined_share_worst_class: 0.001}
