# SDK1: a change by filter reports success, is not made, and the wrong sum is paid

Found by a tester of the SDKs.

**Steps.** Policies pay 1000. Book `{"payout":2000}` with `--from +30d`. Then bring it forward: `contract amend --prefix a- '{"payout":2000}' --public=false`. A closure begins, and is claimed.

**Expected.** It pays 2000, or the amendment is refused. By id it is refused, with 422.

**Got.** Exit 0, "1 had the change already". The claim is final, and pays 1000. The policy is still public, so a stranger reads its claims. `contract move b-1 '{"payout":2000}'` also exits 0, and changes nothing.

**Cause.** A change counted as made if the newest terms had it, whenever they began.

**Fix.** All terms from its start must have it, and `public` must match. Cost: such a policy is refused, as it is by id.

**Test.** `TestTermsThatAreOnlyBookedAreNotAChangeThatIsMade`.
