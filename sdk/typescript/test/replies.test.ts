import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { Tallyhall } from "../src/index.js";
import { Session } from "../src/session.js";

const publicKey = bls12_381.shortSignatures.keygen().publicKey.toHex();

function client(answer: (node: number, body: string) => Response | Promise<Response>): Tallyhall {
  const nodes = [0, 1, 2, 3].map((node) => `http://127.0.0.1/${node}`);
  const fetch: typeof globalThis.fetch = async (url, init) =>
    answer(
      nodes.findIndex((node) => String(url).startsWith(node)),
      String(init?.body),
    );
  return new Tallyhall({
    nodes,
    network: "00".repeat(32),
    publicKey,
    app: "acme",
    key: "01".repeat(32),
    fetch,
    timeout: 30_000,
  });
}

const book = (size: number) => Array.from({ length: size }, (_, i) => ({ id: `p-${i}`, params: {} }));

test("a malformed problem costs only its attempt", async () => {
  const lies = { 503: `{"retry_after_s":{"toString":0}}`, 404: `{"salt":${"[".repeat(20_000)}${"]".repeat(20_000)}}` };
  for (const [status, lie] of Object.entries(lies)) {
    let asked = 0;
    const hall = client(() =>
      asked++ === 0 ? new Response(lie, { status: Number(status) }) : Response.json({ id: "p" }),
    );
    assert.equal((await hall.contract("p")).id, "p");
  }
});

test("an open question keeps every digit of its metadata", async () => {
  const hall = client(() => new Response(`{"id":"q","status":"pending","metadata":{"a":12345678901234567891}}`));
  assert.deepEqual((await hall.get("q")).metadata, { a: 12345678901234567891n });
});

test("a lot that is too much for one request is halved", async () => {
  const hall = client((_, body) => {
    const ids = (JSON.parse(body).contracts as { id: string }[]).map(({ id }) => id);
    if (ids.length > 30)
      return Response.json({ code: "invalid", detail: "contracts: send at most 30" }, { status: 422 });
    return Response.json({
      refused: ids.includes("p-77") ? [{ index: ids.indexOf("p-77"), problem: { status: 422 } }] : [],
    });
  });
  assert.deepEqual([...(await hall.checkPolicies("t", book(100))).keys()], [77]);
});

test("a book's first lot goes alone, since the link may be slow", async () => {
  const sent = new Set<string>();
  const hall = client((_, body) => {
    sent.add(body);
    return Response.json({}, { status: 404 });
  });
  await assert.rejects(hall.checkPolicies("t", book(40_000)));
  assert.equal(sent.size, 1);
});

test("a change of many ignores no list of ids", async () => {
  const hall = client(() => Response.json({ changed: [], proposed: [], refused: [], unchanged: 0 }));
  await assert.rejects(hall.changeAll({ contracts: ["p"], filter: { template: "t" }, cancel: {} }), TypeError);
});

test("the pages of a change wait for their receipts together", async (t) => {
  t.mock.timers.enable({ apis: ["Date"] }); // So every receipt is quick.
  let [pages, sent, open, most] = [0, 0, 0, 0];
  t.mock.method(Session.prototype, "acknowledge", async () => {
    most = Math.max(most, ++open);
    await setImmediate();
    open--;
    sent++;
  });
  const hall = client(() => {
    const page = { changed: [`p-${++pages}`], proposed: [], refused: [], unchanged: 0 };
    return Response.json(pages < 30 ? { ...page, next: "more" } : page);
  });
  await hall.changeAll({ filter: { template: "t" }, cancel: {} });
  assert.deepEqual({ sent, most }, { sent: 30, most: 8 });
});

test("a reply is bounded by its route", async () => {
  for (const padding of ["a".repeat(2 << 20), Array(100_000).fill(0)]) {
    const [id, status] = ["0".repeat(32), "pending"];
    let asked = 0;
    const hall = client(() =>
      Response.json(asked++ < 2 ? { id, status, key: "long", padding } : { id, status, key: "short" }),
    );
    assert.equal((await hall.get(id)).key, "short");
    asked = 0;
    assert.equal((await hall.record(id)).key, "long");
  }
});
