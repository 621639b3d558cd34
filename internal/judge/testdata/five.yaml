# Any two of five sites make a quorum.
name: five
args: {place: {type: slug}}
sources: '["a", "b", "c", "d", "e"].map(s, "http://" + s + ".example/" + args.place)'
quorum: 2
prompt: For how many hours was the port of {{ args.place }} closed, and why?
answer: {hours: {type: number, min: 0}, cause: {type: text, default: storm}}
equivalence: {hours: {within: 2}, cause: unchecked}
award: 'answer.hours > 48.0 ? 1000 : 0'
