# LEDG4: a holder's new key got 403, and the same signed claim was paid later

**Found by** a tester of the core, who recorded clients' requests.

**How it showed.** A new key claimed before the last consent to its move, and got 403. It claimed again afterward, under another idempotency key. A late copy of the first claim was then taken, so 2,000 was paid for 1,000.

**Cause.** The books noted no refusal of a key that was not the holder's, since a holder never changed. [KNOWN70](KNOWN70-a-holders-key-is-for-good.md) made that false. Appeals, erasures and consents had the same hole.

**Fix.** On a policy that has a holder, the books note any key's refusal. A node sends such an appeal through the log too, and still tells a stranger nothing of the question. These notes come out of the strangers' ration.

A search for the same assumption found one more: a node that was behind gave 403 to an old key's repeat of an appeal that had been taken. It now gives 409, as the others do.

**Tests.** `TestWhatAKeyWasRefusedStaysRefusedOnceItIsTheHolders`, `TestANodeThatIsBehindDoesNotRefuseAnOldKeysAppealThatWasTaken` and `TestStrangersRefusalsLeaveRoomForAHolders`.

**Cost.** Such a 403 waits for the log, and is a 503 while strangers have used up their ration.
