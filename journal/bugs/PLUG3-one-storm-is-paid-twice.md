# PLUG3: `hurricane_cover` pays one storm twice when the archive adds its early days

**Open. Found by** a tester of the clients and connectors.

**It takes** plain use

**Steps.** A storm forms in the region, and hits a watched policy, which is paid 20,000. The archive then adds 78 hours of earlier fixes, when the storm was a 20-knot low in the region. Its SID and its passage are unchanged.

**Expected.** 20,000 in all.

**Got.** The watch claims again by itself, and 40,000 is paid. The example has no limit.

This is a new trigger of PAY11. Nothing about the loss was corrected. The cure proposed there, a shared article or row id, would miss it, since the example has no `ids`.

**Cause.** `examples/hurricane_cover.yaml` takes `began` from the first fix in the region, at any wind. The ledger knows a loss only by that time. The SID, which every claim must name, plays no part. A fix near the region's edge that is revised would move `began` too.

**A cure that has not been tried.** Let `incident` name an identity, here `args.storm`, and count losses with one identity as one. It costs a digest for each entry. Dating by the first fix of 64 knots would only make this rarer.

**Runs.** 2 of 2. The control, which adds 48 hours, paid once.

**Test.** `scripts/check-bugs PLUG3` is expected to show it.
