"""A storm in the form of IBTrACS, for the example hurricane_cover."""

import time

HEAD = "SID,SEASON,NUMBER,BASIN,SUBBASIN,NAME,ISO_TIME,NATURE,LAT,LON,WMO_WIND,WMO_PRES,WMO_AGENCY,TRACK_TYPE,IFLAG,USA_AGENCY,USA_LAT,USA_LON,USA_STATUS,USA_WIND\n ,Year, , , , , , ,degrees_north,degrees_east,kts,mb, , , , ,degrees_north,degrees_east, ,kts\n"
SID = "2026266N12292"
TIERS = [{"km": 100, "knots": 64, "payout": 1000}, {"km": 50, "knots": 96, "payout": 5000}, {"km": 25, "knots": 113, "payout": 20000}]


def params(feed, **more):
    return {"feed": feed, "region_lat": 27, "region_lon": -82, "region_km": 800, "lat": 26.6, "lon": -82.4, "tiers": TIERS, **more}


def sheet(fixes, sid=SID):
    """Each fix is a time, a latitude, a longitude and a wind."""
    return [
        "text/csv",
        HEAD
        + "".join(
            f"{sid},2026,61,NA,GM,ORLA,{time.strftime('%Y-%m-%d %H:%M:%S', time.gmtime(t))},TS,{lat:.1f},{lon:.1f}, , , ,US-PROVISIONAL,O_____________,tcvitals,{lat:.1f},{lon:.1f},TS,{wind}\n"
            for t, lat, lon, wind in fixes
        ),
    ]


def northward(start, winds, lat=17.6):
    """A degree every six hours, straight over the insured place."""
    return [(start + i * 21600, lat + i, -82.4, wind) for i, wind in enumerate(winds)]
