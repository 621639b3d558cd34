# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  feeds: [http://evening-post.example/port/feed.xml, http://town-crier.example/port/feed.xml, http://open-data.example/port/feed.xml]
  articles: [/port/news/*]
  port: Orvik
  payout: 1000
cases:
  - {name: two sites say 60 and 72 hours, asked: 2025-11-09, args: {day: "2025-11-04"}, expect: 1000}
  - {name: only one says over 65, asked: 2025-11-09, params: {threshold_hours: 65}, expect: 0}
  - {name: one site alone so far, asked: 2025-11-09, params: {port: Selby}, args: {day: "2025-11-03"}, expect: too_early}
  - {name: one site alone in the end, asked: 2025-12-01, params: {port: Selby}, args: {day: "2025-11-03"}, expect: 0}
