# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  feeds: [http://evening-post.example/event/feed.xml, http://town-crier.example/event/feed.xml, http://open-data.example/event/feed.xml]
  articles: [/event/news/*]
  event: The Orvik bridge opens to traffic.
  words: [Orvik, bridge]
  opens: "2025-01-01"
  closes: "2025-12-31"
  pot: 900
cases:
  - {name: it happened in time, asked: 2025-10-20, expect: 900}
  - {name: it happened too late, asked: 2025-10-20, params: {closes: "2025-09-30"}, expect: denied}
  - {name: it happened before the market opened, asked: 2025-10-20, params: {opens: "2025-10-19", zone: UTC}, expect: unresolved}
  - {name: no word yet, asked: 2025-10-20, params: {event: The Tarn tunnel opens to traffic., words: [tunnel]}, expect: too_early}
  - {name: no word by the deadline, asked: 2026-01-05, params: {event: The Tarn tunnel opens to traffic., words: [tunnel]}, expect: 0}
