# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The storms in ../pages are invented.
params:
  feed: http://open-data.example/hurricane/active.csv
  region_lat: 27
  region_lon: -82
  region_km: 800
  lat: 26.6
  lon: -82.4
  tiers: [{km: 100, knots: 64, payout: 1000}, {km: 50, knots: 96, payout: 5000}, {km: 25, knots: 113, payout: 20000}]
cases:
  - {name: the eye passes between two fixes, args: {storm: 2025266N12292}, expect: 20000}
  - {name: further inland it has weakened, params: {lat: 27.7, lon: -81.4}, args: {storm: 2025266N12292}, expect: 5000}
  - {name: in the outer circle, params: {lat: 26.1, lon: -81.8}, args: {storm: 2025266N12292}, expect: 1000}
  - {name: only a spur comes near, params: {lat: 25.8, lon: -80.2}, args: {storm: 2025266N12292}, expect: 0}
  - {name: never a hurricane, args: {storm: 2025270N24275}, expect: 0}
  - {name: a fix has no wind, args: {storm: 2025272N25276}, expect: too_early}
  - {name: in another ocean, args: {storm: 2025268N15179}, expect: too_early}
