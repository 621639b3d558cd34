# LEAD2: a renewal by filter revives cancelled policies, at once

Found by a tester of open leads.

- **Steps, expected, got:** Cancel one of two policies. Book next year for the book: `contract renew --prefix p- --until DATE`. Expected the cancelled one to be left alone, or refused. Got "2 changed" and exit 0. The live policy's new period starts in 30 days. The cancelled one's starts now, with a fresh state, and a shock seconds later is paid 5,000. The dry run lists its id, but does not say that it is cancelled. No filter can leave cancelled policies out.

**Cause.** A filter never looked at a policy's status.

**Fix.** It refuses to renew one that was cancelled, or ended over 30 days ago. Cost: such a book needs `--skip-refused`.

**Test.** `TestARenewalByFilterRevivesNoPolicyThatHasLeftTheBook`.
