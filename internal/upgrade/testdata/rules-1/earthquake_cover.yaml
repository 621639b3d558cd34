name: earthquake_cover
about: >-
  We pay by magnitude if the named agency records an earthquake with its epicentre
  in the insured area during the period of cover. All shocks within 168 hours of the
  first that is paid are one event. If a later one is stronger, we pay the difference.

params:
  feed: {type: url, about: "A GeoJSON feed such as the USGS's: https://earthquake.usgs.gov/earthquakes/feed/v1.0/summary/2.5_week.geojson"}
  south: {type: number, min: -90, max: 90, default: -90}
  north: {type: number, min: -90, max: 90, default: 90}
  west: {type: number, min: -180, max: 180, default: -180}
  east: {type: number, min: -180, max: 180, default: 180}
  tiers:
    type: list
    min: 1
    max: 8
    of: {type: object, fields: {magnitude: number, payout: {type: int, min: 0}}}

require:
  the area must run from south to north, and from west to east: params.south < params.north && params.west < params.east

args:
  day: {type: date, default: "2000-01-01", about: "The day of the shock, in UTC"}

sources:
  - data: params.feed
    format: json
    select: $.features[*]
    row:
      magnitude: {type: number, at: properties.mag, default: 0}
      time: {type: time, at: properties.time, unit: milliseconds}
      longitude: {type: number, at: geometry.coordinates.0}
      latitude: {type: number, at: geometry.coordinates.1}
    where: >-
      params.south <= row.latitude && row.latitude <= params.north &&
      params.west <= row.longitude && row.longitude <= params.east &&
      (!has(args.day) || date(row.time, "UTC") == args.day)
    sort: -row.magnitude
    answer:
      magnitude: rows[0].magnitude
      began: rows[0].time

quorum: authority

answer:
  magnitude: number
  began: time

equivalence:
  magnitude: {within: 0.1}
  began: {within: 1m}

incident: {began: began, within: 168h}

award: >-
  math.greatest(params.tiers.map(tier, answer.magnitude >= tier.magnitude ? tier.payout : 0))
