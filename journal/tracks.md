# Hurricane tracks

A trial as an insurer found that a hurricane cover needed a hearing for each insured place, since the distance had to be part of the subject. Now the answer is the storm's track, and each policy's award measures from its own place.
This was first built in the work that was [set aside](set-aside.md). Figures that are marked *then* come from that build.

**Every validator must get the same distance.** Go's own sines differ between processors, and some compilers fuse a product with a sum. So `rules/globe` has its own series, and rounds each product by itself.
Its test has the digest of 20,000 angles, which *then* was the same on amd64 v1, amd64 v3 and 386. No other processor has run it.

| way to ask how near the storm came | steps of CEL for each fix | |
|---|---|---|
| a filter with `distance_km` for each tier | about 20 | It misses a storm that passes between two fixes |
| **`track_wind`** | 10 | A fix and its segment took at most 540 ns *then*. The first price, 6 steps, was too low |

Cutting a track to a region could join two fixes across a gap, and pay for a path that the storm never took. So fixes over six hours apart are not joined.

**Our wrong guess** was that an answer had room for only 28 fixes, and a storm of 34 then waited for an hour and ended undetermined. That was the limit on a model's reply, as JSON.
An answer from a feed is bound only by its packed form, in which 120 fixes fit.

The example follows the descriptions of the columns of IBTrACS v4: a row of units, a space for a missing value, spurs, interpolated rows, and knots. It has not met the live file.
