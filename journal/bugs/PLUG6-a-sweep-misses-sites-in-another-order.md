# PLUG6: a sweep leaves out a policy that lists its sites in another order

**This bug is open.** A tester of the clients and connectors found it, on real validators.

**How it shows.** Two policies named one port and the same three sites, one of them in reverse. A sweep of the first made no claim on the second.

**Cause.** `Terms.Topic` hashes the params as they were written.

**Fix.** None has been tried. One would be to work the topic out from the sorted addresses, and index every policy again in an upgrade.

**Test.** `TestASweepAsksAPolicyWithItsSitesInAnotherOrder`, in `internal/hall`, is expected to fail.
