# LEAD11: `verify` passed a changed owner

**Found by** a tester who followed earlier leads.

**How it showed.** A saved template and a saved 202 both gave exit 0 with another `owner`.

**Cause.** Nothing held that member against the receipt.

**Fix.** A template's request is hashed again with its owner. An ask's receipt seals the owner, and its template is checked too. Receipts of appeals, and those of earlier releases, name no owner, so beside them it stays unproved.

**Test.** `TestAReceiptBindsItsOwner`.

**Still open.** `TestAnAppealsReceiptBindsItsOwner` shows it for an appeal, and is expected to fail.
