# Reports are found through three sites' feeds, and must be from the 10th or later.
name: feeds
args: {place: {type: slug}}
sources:
  - index: '["a", "b", "c"].map(s, "http://" + s + ".example/feed")'
articles: {pattern: '"/news/*"', words: '[args.place]', from: 'timestamp("2027-01-10T00:00:00Z")'}
prompt: For how many hours was the port of {{ args.place }} closed, and why?
answer: {hours: {type: number, min: 0}, cause: {type: text, default: storm}}
equivalence: {hours: {within: 2}, cause: unchecked}
award: 'answer.hours > 48.0 ? 1000 : 0'
