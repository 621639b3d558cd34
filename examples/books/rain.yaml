# docs/BOOKS.md imports book.csv under this cover, and back-tests it. The gauge's figures are made up.
name: rain_cover
about: >-
  We pay the agreed sum for a day with the agreed rainfall or more. Such days within a week
  are one event, which is paid once. We pay no more than the limit in each period of cover.

params:
  gauge: {type: url, default: "http://gauge.example/daily.csv"}
  zone: zone
  mm: {type: number, min: 0}
  payout: {type: int, min: 0}
  limit: {type: int, min: 0}

args:
  day: date

sources:
  - data: params.gauge
    format: csv
    select: $[?@.date == {{ args.day }}]
    row: {date: date, mm: number}
    answer:
      mm: rows[0].mm
      day: rows[0].date
quorum: authority

answer: {mm: number, day: date}
equivalence: {mm: {within: 0.01}, day: exact}
incident: {began: day, zone: zone, within: 7d}

award: "answer.mm >= params.mm ? params.payout : 0"
limit: params.limit
