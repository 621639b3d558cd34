# V16: an application can make another pay for its crowd of parked questions

**This is open.** `TestAnothersCrowdOnParkedHearingsHoldsUpNoLine`, in `internal/hall`, is expected to fail.

**How it shows.** One application has 40 questions parked on a site that is down. Another has joined each hearing with a second's worth of dear questions.
The first one's next claim, on other pages, takes 24.5 s to be accepted, and 2 s without the crowds. The wait costs no patience, and so no answer.
The attacker must use the same template, and ask on the same subject while the hearing can still be shared. By reading, a payer can do the same to its holders' line.

**Cause.** The payer in whose turn a hearing comes back pays for all of its questions ([V9](V9-retries-cost-nothing.md)). While it owes, its line stands still, and its new questions do not pass those in it.

**What was considered.** None of these was built.

- Charging each payer for its own would let one that is in debt ride on another's turns for nothing, which is V9 again.
- Keeping a large crowd off another's hearing would give a subject more hearings, and so more draws.
- A separate line and ration for shared hearings would spare the victim's other questions, though not those that it shares.
- The whole fix is to leave the questions of a payer that owes on the shelf when another's turn brings their hearing back. A hearing cannot yet be split so.
