# The main job: Brightwater's peak, with a news story, paused validators and appeals all at once.
name: peak
seed: 12
duration: 80s
load: {rate: 667}
models: {slots: 128}
stories:
  - {at: 10s, claims: 10000, over: 60s}
expect:
  wait_p99_s: 30
  wait_p50_s: 15
  story_wait_p99_s: 35
  accepted_p50_s: 8
  ack_p99_s: 6
  refused_share: 0
  appeals_late_share: 0.1
  seats_per_question: 20
  ambiguous_final_share: 0.5
