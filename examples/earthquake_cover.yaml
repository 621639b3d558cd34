# Shows an answer that is worked out from data, with no model, on the word of one
# authority. port_closure.yaml explains the parts that are the same.
name: earthquake_cover
about: >-
  We pay by magnitude if the named agency records an earthquake with its epicentre
  in the insured area during the period of cover. We never pay for two shocks that
  are within 168 hours of each other, and we count those that pay you most.
  We go by the figures that the agency has reviewed, and wait for those.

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

# A claim is about the strongest shock in the feed. It may name a day or a span of time,
# so that a stronger shock which is not covered, or is another event, does not hide its own.
args:
  day: {type: date, default: "2000-01-01", about: "The day of the shock, in UTC"}
  from: {type: time, default: "1970-01-01T00:00:00Z", about: Earlier shocks are left out}
  before: {type: time, default: "9999-01-01T00:00:00Z", about: Shocks from this moment on are left out}

# Each value that the selector matches becomes a row. If no row is kept, nothing is
# reported. If the feed changes its form, its site is unclear, and nothing is paid.
# The feed also has explosions and quarry blasts, events that the agency has deleted,
# and some with no magnitude yet. "optional" lets a feed leave out the type and the
# status, as long as it has no property but the USGS's that could be one under a new name.
sources:
  - data: params.feed
    format: json
    select: $.features[*]
    optional: [type, status, place, updated, tz, url, detail, felt, cdi, mmi, alert, tsunami,
      sig, net, code, ids, sources, types, nst, dmin, rms, gap, magType, title]
    row:
      kind: {type: text, at: properties.type, default: earthquake}
      status: {type: text, at: properties.status, default: reviewed}
      magnitude: {type: number, at: properties.mag, default: 0, max: 9.8} # Some catalogues write 9.9 or 99 for none.
      time: {type: time, at: properties.time, unit: milliseconds}
      longitude: {type: number, at: geometry.coordinates.0, min: -360, max: 360} # Some feeds count on past 180.
      latitude: {type: number, at: geometry.coordinates.1, min: -90, max: 90}
    ids: [id, properties.ids] # By these an appeal tells a shock that was revised from its aftershocks.
    where: >-
      row.kind == "earthquake" && row.status.lowerAscii() != "deleted" && has(row.magnitude) &&
      params.south <= row.latitude && row.latitude <= params.north &&
      (params.west <= row.longitude && row.longitude <= params.east ||
        params.west + 360.0 <= row.longitude && row.longitude <= params.east + 360.0 ||
        params.west - 360.0 <= row.longitude && row.longitude <= params.east - 360.0) &&
      (!has(args.day) || date(row.time, "UTC") == args.day) &&
      args.from <= row.time && row.time < args.before
    # A machine's first figure may be far out, or of no earthquake at all, and two networks may each list
    # one shock. So reviewed rows come first, and the strongest of them is the answer. But there is none
    # while a stronger shock awaits review, unless that is so close in time and size as to be its duplicate.
    sort: >-
      (row.status.lowerAscii() in ["reviewed", "manual", "confirmed"] ? 0.0 : 100.0) - row.magnitude
    silent: >-
      size(rows) == 0 || !(rows[0].status.lowerAscii() in ["reviewed", "manual", "confirmed"]) ||
      rows.exists(r, r.magnitude > rows[0].magnitude &&
        (r.magnitude > rows[0].magnitude + 1.0 || r.time < rows[0].time - minutes(2) || r.time > rows[0].time + minutes(2)))
    answer:
      magnitude: rows[0].magnitude
      began: rows[0].time

# Validators still fetch the feed apart, and vote. But if the agency is wrong then
# so is the answer, and every result notes that it rests on one authority.
quorum: authority

answer:
  magnitude: number
  began: time

# An agency revises its figures, and validators read at different moments.
equivalence:
  magnitude: {within: 0.1}
  began: {within: 1m}

# The strongest shock can hide a weaker one that is owed too. A policy's watch uses
# these two args to ask about the time on each side of it.
incident: {began: began, within: 168h, from: from, before: before}

award: >-
  math.greatest(params.tiers.map(tier, answer.magnitude >= tier.magnitude ? tier.payout : 0))
