import assert from "node:assert/strict";
import { test } from "node:test";
import { isInBounds, respelled } from "../src/respell.js";

test("an old claim is made fit to send", () => {
  assert.deepEqual(respelled({ "a\ud83c": ["🌊\ud83cb", 10n ** 20n] }), { "a\ufffd": ["🌊\ufffdb", 10n ** 20n] });
  assert.ok(isInBounds({ a: [9e307] }));
  assert.ok(!isInBounds({ a: [1e308] }));
});
