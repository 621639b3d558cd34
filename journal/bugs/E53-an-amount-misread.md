# E53: a model copied an amount truly, and it was misread

**Found by** an independent tester of the clients and connectors.

**How it showed.** With `unit: billions of dollars`, "$27,200,000,000" was final as that many billions. With `unit: dollars`, "¥500 million" was 500 million dollars. Of two different answers in one object, the last was taken. Each paid a claim.

**Cause.** A unit's zeros were applied only beside a multiplier, a sign of money was thrown away, and JSON's decoder keeps a member's last value.

**Fix.** All three are refused, and the model is asked again. Where the unit has a multiplier, an amount with a sign or a unit of its own needs one too. A sign must be that of the unit's money.

**Tests.** Rows of `TestQuantities` in `internal/contract`, and of `TestReplies` in `internal/judge/runner`.

**Cost.** A second call for such a reply. Data with a sign is unavailable if the unit names money that is not known to have that sign. A bare number is still taken to be in the unit that was asked for.

## Found by an independent tester of the fix

**What got past it.** With `unit: $bn`, `£m` or `USD m`, an amount was misread by a million or a billion times. "US$40" passed for Australian dollars.

**Fix.** A sign is a word of its own, and `m`, `mn` and the like are multipliers in a unit of money. In any other unit of several words they may be, so an amount with a multiplier is refused. "US$" fits no other country's dollars. `TestQuantities` has rows for each.

## Found by an independent tester of the second fix

**What the fix caused.** `unit: €/1,000 litres` was read as thousands, so "1.65 thousand" was final as 1.65.

**Fix.** No short multiplier counts after a word with a slash. Such a reply is refused, and a plain "$60" is read. `TestQuantities` has both.
"US$60" was also refused under "US dollars, not Canadian". It is now read.

**Still open.** A bare number, short of a billion billions, is taken to be in the unit that was asked for, since a right reply looks just the same. It is listed with [E52](E52-a-decimal-comma.md).
