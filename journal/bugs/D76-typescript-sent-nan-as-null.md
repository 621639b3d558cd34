# D76: TypeScript sent NaN as null, which took a field's default

**Found by** an independent tester of the clients, by reading. It was then shown on real nodes.

**How it showed.** A policy whose optional param was `NaN`, as after a failed `Number(…)`, was made with that param's default, and the call succeeded. An invalid `Date` as the end of cover gave cover with no end.

**Cause.** `JSON.stringify` writes `NaN`, the infinities and an invalid `Date` as null, and a node takes null for a field that was left out. Go and Python refuse such numbers.

**Fix.** The SDK throws a `TypeError` for them, before anything is signed. In `askAll`, only that row fails.

An independent tester of the fix still got cover with no end from an invalid `Date` of another realm, and from a `toJSON` that gives null. So the check now goes by what would be written:
it refuses any `toJSON` that gives null, `undefined` or a number that is not finite.

**Test.** "what JSON would turn into null is never sent", in `sdk/typescript/test/liars.test.ts`.

**Cost.** None.

**Not a bug.** The same tester suspected that one row of over 1 MiB fails the whole of Go's `AskAll`. Each part of a row has a far smaller limit, which is checked first, so only that row is refused: `TestARowThatFitsNoRequestCostsTheOthersNothing`.
