# SDK2: around a move, a claim gets 422 and is paid all the same

Found by a tester of the SDKs.

**Steps, A.** The link to one node is slow. Ask with an argument that the template lacks. The SDK raises 422, `for_good`. Move the policy to the version that has it, and claim under a new key. The slow copy arrives.

**Got.** The refused claim is taken. Under `pays: every_time` the policy pays 2000 for one claim of 1000. A liar would have five minutes to carry it.

**Steps, B.** Pause a node. Move the policy, ask with the new argument, and get 202. Send the same request to that node as it resumes.

**Got.** 422, for a claim that is acknowledged and paid.

**Expected.** A refused claim is never taken. A repeat gets 202 or 503.

**Cause.** Bad args were taken to be bad for good, which a move makes untrue.

**Fix.** The refusal is put on the log before it is told, unless the args name an edition. So is that of a new policy whose end, a time from now, is too early. Cost: both use the ration for waste, and get 503 beyond it.

**Test.** `TestARefusalThatAMoveOrTimeCouldLiftIsRemembered`.
