# One site decides alone.
name: one
args: {place: {type: slug}}
sources: '["http://a.example/" + args.place]'
quorum: authority
prompt: For how many hours was the port of {{ args.place }} closed, and why?
answer: {hours: {type: number, min: 0}, cause: {type: text, default: storm}}
equivalence: {hours: {within: 2}, cause: unchecked}
award: 'answer.hours > 48.0 ? 1000 : 0'
