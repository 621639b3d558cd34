# VAULT8: a node that had been off dropped its own copies long before `keep`

**Found by** a tester of the archive.

**How it showed.** A node that was to keep a week was stopped for 20 s. It dropped a claim under 30 s old as it caught up. Once that pack was lost, nobody had the claim.

**Cause.** A node that caught up adopted every trusted pack, and adopting drops the disk's copy. Only the ordinary way of dropping tested a pack's age.

**Fix.** Both ways now use one test of age. Younger packs are [copied to the disk](../packs-as-donors.md).

**Cost.** A rejoin copies and checks the last `keep` of history, which is a week by default, before the node is ready. It votes meanwhile. We have not timed that on a large history.

**Test.** `TestARejoinKeepsYoungHistoryOnItsDiskAndTheDoctorSeesAnEmptyArchive`.
