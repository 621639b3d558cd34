# The peak, with a tenth of the validators killed in the middle of the story.
name: peak-crash
seed: 12
stories:
  - {at: 30s, claims: 30000, over: 60s}
faults:
  events:
    - {at: 55s, do: kill, share: 0.1, for: 20s}
expect: {wait_p99_s: 45}
