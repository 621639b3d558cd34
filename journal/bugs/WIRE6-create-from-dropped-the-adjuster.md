# WIRE6: `contract create --from FILE --adjuster NAME` made the policies with no adjuster

**Found by** a tester of the clients.

**How it showed.** The command said "created", and no policy had an adjuster.

**Cause.** The flag was missing from the list of those that cannot go with `--from`.

**Fix.** It is on that list, like every other flag that describes one policy.

**Cost.** A script that gives both flags now fails. It must name the adjuster in each row.

**Test.** `TestAFlagForOnePolicyIsRefusedWithAFileOfThem`.
