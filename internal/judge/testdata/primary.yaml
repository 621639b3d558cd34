# Site a is the official one. While it is silent, two of the other three make a quorum.
name: primary
args: {place: {type: slug}}
sources: '["a", "b", "c", "d"].map(s, "http://" + s + ".example/" + args.place)'
primary: '"http://a.example"'
articles: {pattern: '"/news/*"', from: 'timestamp("2027-01-10T00:00:00Z")'}
prompt: For how many hours was the port of {{ args.place }} closed, and why?
answer: {hours: {type: number, min: 0}, cause: {type: text, default: storm}}
equivalence: {hours: {within: 2}, cause: unchecked}
award: 'answer.hours > 48.0 ? 1000 : 0'
