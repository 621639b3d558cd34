# POST3: a validator that was left out halted a recovered log

**Fixed. Found by** a tester of the fixes to writes. It came from the fix of [TIME2](TIME2-a-recovered-log-stays-halted.md).

**How it showed.** One clock had been a day ahead, and one validator was left out of a recovery. When that came back, the log halted, with all four up and every clock right. Restarts did not help.

**Cause.** It still held a vote that was dated too late to be void, and passed it on. Its signer, whose mark the recovery had cleared, took that for proof of a twin, and stopped voting. The quorum needed it.

**Fix.** The mark keeps such votes until the key has signed as far again. They, and earlier ones that bear a date yet to come, are no sign of a twin.

**Considered.** Peers could drop every vote that is dated ahead, but then a validator with a wrong clock would count for nothing.

**Test.** `TestAVoteThatARecoveryReleasedDoesNotStopItsSigner` in `internal/order`. On real nodes the tester's script halts the log without the fix, and does not with it. With a clock 40 seconds ahead, the script gave up while `recover` waited for its plan's date.

**Cost.** The mark holds a few more votes for a while. It keeps only the newest four, so an older one can still stop its signer once true time has passed its date.

**Left.** That cost is open, as [LEFT8](LEFT8-an-older-released-vote-stops-its-signer.md).
