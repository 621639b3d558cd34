# TABLE1: two builds could have one fingerprint and different rules

**Found by** a review of the code. It was not shown on real validators, since that takes two versions of Go.

**How it would show.** A validator is built with a newer Go or `x/net`, and restarted. Its peers accept it. It then counts two hosts as one site where they count two, or normalises a new letter differently, and halts with another state.

**Cause.** The fingerprint was of what the rules make of one recorded log, which meets few entries of the public suffix list, of Unicode's tables or of the time zones.

**Fix.** `contract.Tables` names the version of each, and both the fingerprint and the saved digest of the rules' behaviour cover that. So a node refuses such a peer, and the project's own tests fail when a dependency brings a new table.

**Tests.** `TestABuildWithAnotherTableHasAnotherFingerprint`.

**Cost.** A release that takes a new table needs an upgrade, and cannot be rolled out by a restart in turns. That was true before, and nothing enforced it.
