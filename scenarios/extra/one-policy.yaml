# One policy takes 500 questions a second, so every outcome waits on one docket.
name: one-policy
seed: 21
cluster: {validators: 100}
policies: {count: 1, places: 1, kinds: {port_closure: 1}}
load: {rate: 500}
expect: {refused_share: 0, wait_p99_s: 45}
