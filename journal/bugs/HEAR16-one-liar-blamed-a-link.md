# HEAR16: one liar held a failed appeal for all of `link_hold`, and chose its reason

**Found by** a tester of hearings, on four real validators.

**Cause.** A count was put down to a link if any one seat lacked that, even if nobody else had voted.

**Fix.** Unless more lack it than could be lying, they and those who agree must together be most of the seats.

**Test.** `TestOneLiarCannotPutAnotherFaultDownToALink`, in `internal/hall`.

**Cost.** None.
