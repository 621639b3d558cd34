# Variations on the scenarios, for `tallyhall-lab sim grid`. Each is laid over the scenario that it is listed under, and is
# held to that scenario's limits. Maps are merged key by key, and lists entry by entry.
story:
  as-given: {}
  one-place: {stories: [{places: 1}]}
  many-places: {stories: [{places: 200}]}
  many-places-restless: {stories: [{places: 200, revise_every: 5s, correct_every: 4s, settles_after: 50s}]}
  thousand-places: {stories: [{places: 1000}]}
  fast-revision: {stories: [{revise_every: 500ms}]}
  slow-revision: {stories: [{places: 20, revise_every: 10s}]}
  fast-correction: {stories: [{places: 20, correct_every: 3s}]}
  never-settles: {stories: [{places: 50, settles_after: 80s}]}
  all-alike: {stories: [{unique: 0}]}
  all-unique: {stories: [{unique: 1}]}
  sudden: {stories: [{over: 20s}]}
  few-policies: {stories: [{policies: 200}]}
  two-stories: {stories: [{claims: 15000}, {at: 25s, claims: 15000, over: 30s, places: 40}]}
  stale: {web: {stale_up_to: 6s}}
  two-sources: {web: {sources: 2, misleading: 0}}
  five-sources: {web: {sources: 5}}
  slow-web: {web: {latency: {median: 400ms, p99: 3s}}}
  slow-models: {models: {latency: {median: 2s, p99: 8s}, slots: 768}}
peak:
  as-given: {}
  one-source: {web: {sources: 1, misleading: 0, injected: 0}}
  two-sources: {web: {sources: 2}}
  two-true-sources: {web: {sources: 2, misleading: 0}}
  four-sources: {web: {sources: 4}}
  five-sources: {web: {sources: 5}}
  seven-sources: {web: {sources: 7}, models: {slots: 768}}
  shared-pages: {load: {unique: 0}}
  many-places: {stories: [{places: 100}]}
  even: {policies: {skew: 0}}
  fast-models: {models: {latency: {median: 200ms, p99: 1s}}}
  slow-models: {models: {latency: {median: 2s, p99: 8s}, slots: 768}}
  long-tailed-models: {models: {latency: {median: 800ms, p99: 10s}}}
  slow-web: {web: {latency: {median: 400ms, p99: 3s}}}
  web-errors: {web: {errors: 0.1}}
  false-pages: {web: {misleading: 0.1, injected: 0.02}}
  model-errors: {models: {wrong: 0.08, malformed: 0.05}}
  committee-3: {cluster: {committee: 3}}
  committee-7: {cluster: {committee: 7}}
  committee-11: {cluster: {committee: 11}}
  short-window: {cluster: {appeal_window: 2s}}
withhold:
  as-given: {}
  committee-3: {cluster: {committee: 3}}
  committee-11: {cluster: {committee: 11}}
  more-paused: {faults: {paused: {share: 0.05}}}
  slow-models: {models: {latency: {median: 2s, p99: 8s}, slots: 768}}
  with-a-story: {stories: [{claims: 15000}]}
appeals:
  as-given: {}
  even: {policies: {skew: 0}}
  long-window: {cluster: {appeal_window: 10s}}
  three-appeals: {cluster: {max_appeals: 3}}
  committee-7: {cluster: {committee: 7}}
  with-a-story: {stories: [{claims: 15000}]}
overload:
  as-given: {}
  slow-models: {models: {latency: {median: 2s, p99: 8s}, slots: 192}}
  five-sources: {web: {sources: 5}, models: {slots: 144}}
  by-a-story: {load: {steps: [{rate: 600}]}, stories: [{claims: 60000, over: 30s}]}
stealth:
  together: {faults: {tactic: together}}
