# M26: after a raised deductible, the total depends on the order of claims

**This is open.**

**How it shows.** A policy leaves the first 5,000 of its losses unpaid, and that is amended to 9,000. Two closures before the change and one after are worth 4,000 each.
In order they are paid 0, 3,000 and 3,000. In two other orders they are paid 4,000 and 7,000 in all. The documents say that the order does not matter.

**Cause.** Each claim is paid what the template says on the state that it meets, and a result is final.

**Why it is not fixed.** The later closure is under the deductible if it is claimed first, and must get 0. In order it is due 3,000. For the totals to agree, the earlier two would have to be
paid those 3,000 on top of their own, which their own terms do not give them; or the later one would have to be settled again. Asking again pays nothing, since an incident
remembers its award and not its payment. So no rule for paying one claim gives each incident its own due. A fix would keep every incident's award, and settle the period
again in order of beginnings, with a way to pay an old claim more. That was not built.

**Test.** `TestARaisedDeductibleMakesTheOrderOfClaimsMatter`, which is expected to fail.
