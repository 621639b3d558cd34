# LEAD11: `verify` passed a changed owner

**Found by** a tester who followed earlier leads.

**How it showed.** A saved template and a saved 202 both gave exit 0 with another `owner`.

**Cause.** Nothing held that member against the receipt.

**Fix.** A template's request is hashed again with its owner. The receipt of an ask or an appeal on an open question seals the owner, and an ask's template is checked too.
The books keep the owner with each appeal, so that a copy which comes after the question has ended still finds the first receipt. Receipts of earlier releases name no owner, so beside them it stays unproved.

**Tests.** `TestAReceiptBindsItsOwner` and `TestAnAppealsReceiptBindsItsOwner`.

**Cost.** The owner's name, in each of those receipts and for each appeal in the books.
