# SDK3: one failing event stopped a whole webhook

**Found by** a tester of the SDKs.

**How it showed.** Nothing was posted after three minutes, though the webhook was only 20 events behind.

**Cause.** Each stretch of other applications' events took one of its 1,024 places.

**Fix.** Such a stretch only lengthens the last event that waits.

**Test.** `TestOthersEventsTakeNoRoomBehindAFailingOne`.
