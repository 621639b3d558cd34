# CI on eight cores

**Decision.** CI runs on 8 cores, and leaves out the long tests. Those run on a large machine before each change is sent.

## The problem

CI was written for 32 cores. On 8 it had not reached half of its work after an hour, and its limit is 90 minutes.

## What changed

No test, limit or seed changed.

| change | what it gave |
|---|---|
| The API's fuzzer runs beside the other checks, the SDKs' checks run side by side, `e2e` runs five tests at once, and `scripts/check-long` leaves CI. | 41 minutes, in one run of b06ceb11 |
| The tests of `web/pdf` start first in their lane. | They used to run alone for the last four minutes. We did not time this by itself. |
| `.ci/run` no longer holds back the output of `scripts/check`. | A failure shows as its step ends, and can be mended while the rest runs. |
| The lab reads which ports the kernel hands to outgoing connections, and draws from others. | The long tests pass on a machine that hands out 16384 to 32767, with no network namespace of their own. |

With those, and with the first new tests of rules 6, one run took 46 minutes while other work kept the machine's load above 100. The long tests took 19 minutes on 32 cores, from cold caches.
The aim was 35 minutes, and it is missed. `scripts/check` still links each shared package five times, and the SDKs' checks still wait for all of it.

## Tests that failed by chance

That run failed three tests that the changes had not broken.

- `TestASeatCommitsThroughABusyAndCarelessProvider` had [a mock that could not answer a probe](changed-tests.md#a-busy-and-careless-provider).
- The new test of `doctor` and the archive asked about a node that was still starting. It now waits for the node.
- `TestBurstsOnSlowUplinksDoNotHaltTheLog` wants 50 requests to land, and 48 did. In eight more runs of the same load, 128 to 211 landed. The log went on, with a longest gap of 21 s, so this is the tail of the open bug [POST5](bugs/POST5-a-slow-uplink-is-not-heard.md). **It is not mended.** The test is unchanged, and can fail again.
