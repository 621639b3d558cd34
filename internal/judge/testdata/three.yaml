# Three sites, of which two make a quorum.
name: three
args: {place: {type: slug}}
sources: '["a", "b", "c"].map(s, "http://" + s + ".example/" + args.place)'
prompt: For how many hours was the port of {{ args.place }} closed, and why?
answer: {hours: {type: number, min: 0}, cause: {type: text, default: storm}}
equivalence: {hours: {within: 2}, cause: unchecked}
award: 'answer.hours > 48.0 ? 1000 : 0'
