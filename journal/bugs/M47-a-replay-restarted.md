# M47: where every answer pays, a payer could restart a replay for ever

**Found by** someone whom the record does not name.

**How it showed.** A dated template said `pays: every_time`, and its first limit was used up. A late claim's replay was put off ([M42](M42-late-claims-in-flight.md)). The payer claimed that closure again after each of the holder's questions,
which cost it nothing. After 20 rounds a refund of 5,000 was still unpaid. It came once the payer stopped.

**Cause.** A late outcome that was due anything began the work again. Where every answer pays, each repeat is due its whole award, even if it is paid none of it.

**Fix.** Only a late outcome that is paid something begins it again. After any other the work goes on, and is then done once more.

**Test.** `TestAPayerRestartsAReplayWhereEveryAnswerPays`, in `internal/hall`. With every replay put off by hand, and done in steps of under a millisecond, the random histories of `deductibles_test.go` still came to the same in any order.

**Cost.** A payer can still put a refund off, but only by paying its holder something more each time.
