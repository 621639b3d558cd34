# PAY5: what a limit had withheld was cut by coinsurance a second time

Found by a tester of payments.

**How it showed.** With `pay: award / 2`, claims out of order were paid 2,550 in place of 5,000.

**Cause.** `Withheld` was money, and was subtracted from an award. It then went through `settle.pay` again.

**Fix.** `Withheld` is gone. An incident has a tally: its highest award, what `settle.pay` left of that, and the money paid. A claim gets what its award is worth, less that money.

**Test.** `TestWhatALimitWithheldIsNotCutByCoinsuranceAgain`.

**Cost.** A result's basis has four more fields. An incident from before an upgrade has no such tally, so all of its award that no limit withheld counts as paid.
