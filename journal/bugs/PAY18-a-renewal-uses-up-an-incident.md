# PAY18: a renewal's deductible used up an incident that began before it

Found by a tester of payments.

**How it showed.** An aftershock met the renewal's deductible. The shock itself, whose period had none left, was then `already_paid`.

**Cause.** An award counted as had under all terms, whatever was paid of it.

**Fix.** An award counts only in the period whose state has seen it. In another, only the money does. See `accounts/portions.go`.

**Test.** `TestARenewalsDeductibleDoesNotUseUpAnEarlierIncident`.

**Rejected.** Settling afresh at every change of version would wear one period's deductible down twice.
