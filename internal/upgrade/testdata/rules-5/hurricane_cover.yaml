# Shows rows as an answer, and distances. Validators agree on a storm's track once,
# and each policy measures from its own place. earthquake_cover.yaml is simpler.
name: hurricane_cover
about: >-
  We pay the highest tier for which a storm's centre came within its distance of the
  insured place, while the storm's one-minute sustained wind was at least its wind.
  Between the US agency's fixes, the storm moves and its wind changes evenly. It need
  not still be tropical. Storms that reach the region within 72 hours are one event.

params:
  feed: {type: url, about: "A list of NOAA's IBTrACS, in CSV, such as ibtracs.ACTIVE.list.v04r01.csv"}
  # Give the whole book one region. All policies that have it then share a hearing.
  region_lat: {type: number, min: -90, max: 90}
  region_lon: {type: number, min: -180, max: 180}
  region_km: {type: number, min: 300, max: 1500}
  lat: {type: number, min: -90, max: 90}
  lon: {type: number, min: -180, max: 180}
  tiers:
    type: list
    min: 1
    max: 4
    of: {type: object, fields: {km: {type: number, min: 1}, knots: {type: int, min: 64}, payout: {type: int, min: 0}}}

require:
  each circle must lie 300 km inside the region, so that a storm in it has a fix there: >-
    params.tiers.all(tier, distance_km(params.lat, params.lon, params.region_lat, params.region_lon) + tier.km + 300.0 <= params.region_km)

args:
  storm: {type: slug, min: 13, max: 13, about: "Its SID, as in 2025266N12292"}

# The file's second row has units, and a missing value is a space. A spur is another
# opinion on where a storm was. IFLAG begins with P where the archive has interpolated
# a row, and with _ where no US agency has one. Only the USA columns are read, since
# other agencies average the wind over other times.
sources:
  - data: params.feed
    format: csv
    decimal: "."
    select: $[?@.SID == {{ args.storm }}]
    row:
      kind: {type: text, at: TRACK_TYPE}
      flags: {type: text, at: IFLAG}
      time: {type: time, at: ISO_TIME}
      lat: {type: number, at: USA_LAT, min: -90, max: 90}
      lon: {type: number, at: USA_LON, min: -360, max: 360}
      wind: {type: int, at: USA_WIND, min: -1, max: 300, default: -1}
    where: '!row.kind.lowerAscii().contains("spur") && row.flags.substring(0, 1) in ["O", "V", "I"]'
    sort: row.time
    # Nothing is reported until the storm is in the region, or while a fix there has no wind.
    silent: >-
      rows.all(r, distance_km(r.lat, r.lon, params.region_lat, params.region_lon) > params.region_km) ||
      rows.exists(r, r.wind <= 0 && distance_km(r.lat, r.lon, params.region_lat, params.region_lon) <= params.region_km)
    answer:
      began: rows.filter(r, distance_km(r.lat, r.lon, params.region_lat, params.region_lon) <= params.region_km)[0].time
      # An answer has room for a month of fixes. These are both ends of each segment that could pay.
      track: >-
        rows.filter(r,
          rows.exists(near, math.abs(hours(near.time - r.time)) <= 6.0 && near.wind >= 64) &&
          rows.exists(near, math.abs(hours(near.time - r.time)) <= 6.0 &&
            distance_km(near.lat, near.lon, params.region_lat, params.region_lon) <= params.region_km))

quorum: authority

answer:
  began: time
  track:
    type: list
    max: 120
    of: {type: object, fields: {time: time, lat: number, lon: number, wind: {type: int, min: 1}}}

equivalence:
  began: {within: 1m}
  track: exact

incident: {began: began, within: 72h}
max_age: 10m

award: >-
  math.greatest(params.tiers.map(tier, track_wind(answer.track, params.lat, params.lon, tier.km) >= tier.knots ? tier.payout : 0))
