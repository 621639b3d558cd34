# APP1: one liar set `paid` in a list

**Found by** a tester of the clients.

**How it showed.** In Python and TypeScript, one denied claim in nine was listed as paid.

**Cause.** A row that was read again had its proof checked, but the JSON beside the proof was returned.

**Fix.** An ended row is written from the sealed statement. In all three SDKs, witnesses of a page now agree on each row's contract, owner, asker and key too.

**Tests.** "A listed result that is read again is as it was sealed", in both SDKs. It compares with what a node writes.

**Cost.** None.
