import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { test, type TestContext } from "node:test";

/** A test that shows an open bug, which the README lists. It must fail: once it passes, it becomes a plain `test`. */
export function knownBug(id: string, name: string, body: (t: TestContext) => unknown) {
  test(`known bug ${id}: ${name}`, async (t) => {
    await assert.rejects(async () => body(t), `known bug ${id} did not show`);
    const tally = process.env.TALLYHALL_KNOWN_BUGS;
    if (tally) appendFileSync(tally, `${id} "${name}" failed, as expected\n`);
  });
}
