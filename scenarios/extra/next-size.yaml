# Five times Brightwater, on a network of 1,000. It is for sim, and is expected to show what gives way first.
# It has 400,000 policies because a million pass the memory that one application may use.
name: next-size
seed: 23
duration: 30s
cluster: {validators: 1000}
policies: {count: 400000, places: 100000}
load: {rate: 10000}
models: {slots: 768}
expect: {refused_share: 1}
