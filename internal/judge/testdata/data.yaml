# One authority's table is mapped to the answer, with no model.
name: data
args: {place: {type: slug}}
sources:
  - data: '"http://a.example/" + args.place'
    format: json
    select: $[*]
    row: {hours: number}
    sort: row.hours
    answer: {hours: 'rows[size(rows) - 1].hours'}
quorum: authority
prompt: For how many hours was the port of {{ args.place }} closed, and why?
answer: {hours: {type: number, min: 0}, cause: {type: text, default: storm}}
equivalence: {hours: {within: 2}, cause: unchecked}
award: 'answer.hours > 48.0 ? 1000 : 0'
