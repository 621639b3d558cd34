# APP10: the guide's first claim timed out

**Found by** a tester of the clients.

**How it showed.** `ask --wait final` gave up after two minutes, since the default window is two hours.

**Cause.** The default timeout covered the whole wait, in the commands, Python and TypeScript.

**Fix.** Unless a timeout is given, a wait ends only when nodes stop replying: after two minutes of that in a command, and two to four in an SDK. The error says how to wait again.

**Tests.** `TestOnlySilenceOrAGivenTimeoutEndsAWait`, with its likes in Python and TypeScript.

**Cost.** A program that relied on the default must give a timeout. Without one, a lone liar can keep it waiting while all others are down.
