# VAULT7: `doctor` said "ok" of an archive that had lost everything

**Found by** a tester of the archive.

**How it showed.** With the archive's directory emptied, `doctor` said "ok", and "0 packs". An operator who had just moved the archive could then delete the only copy.

**Cause.** It learned which packs there should be from the signatures in that same archive.

**Fix.** It gets the list of dropped packs from the running node, or from the store of a stopped one. It fails if one has no file in the archive, and it draws its sample from that list.

**Cost.** One listing of the archive, and a read of the store's catalog. It still reads only a sample of the packs' bytes.

**Test.** `TestARejoinKeepsYoungHistoryOnItsDiskAndTheDoctorSeesAnEmptyArchive`.
