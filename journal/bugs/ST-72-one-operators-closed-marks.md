# ST-72: one operator's unreadable marks kept every wiped node from the archive

**Fixed.** **Found by** an independent review of the archive, before any release had one. It was shown with a stand-in for the refusal, and not with two users.

**How it showed.** One operator of a shared directory keeps the umask of our systemd unit, 077. Then no wiped node takes any pack, even those that it marked itself, and each copies all history from its peers.

**Cause.** A failure to read any validator's marks was taken for a failure of the archive.

**Fix.** Marks that may not be read count as none (`store/archive/marks.go`). The unit says when to change its umask.

**Test.** `TestOneOperatorsClosedMarksStopNoOtherFromVouching`, in `internal/store/archive`, fails without the fix.

**Left.** A pack that such an operator wrote first cannot be read by the others. They keep that history on their disks, and raise the alert.
