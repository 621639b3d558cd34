# The answer is the most hours that two of three sites reach.
name: largest
args: {place: {type: slug}}
sources: '["a", "b", "c"].map(s, "http://" + s + ".example/" + args.place)'
combine: {hours: largest}
prompt: For how many hours was the port of {{ args.place }} closed, and why?
answer: {hours: {type: number, min: 0}, cause: {type: text, default: storm}}
equivalence: {hours: {within: 2}, cause: unchecked}
award: 'answer.hours > 48.0 ? 1000 : 0'
