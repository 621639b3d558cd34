# PAY6: an amendment by filter skips a policy whose booked renewal has the value, and says that it had the change

Found by a tester of payments.

**Steps.** Two policies pay 5,000, and end in 30 days. One has next year's renewal booked at 8,000. Run `contract amend --prefix p` with 8,000, which means from now on. A shock follows, and both claim.

**Expected.** The command is refused and names that policy, as the same amendment by its id is: "the policy already has terms from...". Or else both are raised.

**Got.** It exits 0 with "1 changed, 1 had the change already". The shock pays 8,000 on one policy and 5,000 on the other.

**Cause.** A change counted as made if the newest terms had it, whenever they began.

**Fix.** All terms from its start must have it, and `public` must match. Cost: such a policy is refused, as it is by id.

**Test.** `TestTermsThatAreOnlyBookedAreNotAChangeThatIsMade`.
