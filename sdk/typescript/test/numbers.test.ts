import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { base64, hex } from "@scure/base";
import { decode, encode } from "cborg";
import { Tallyhall } from "../src/client.js";
import { GaveUpError, RefusedError } from "../src/errors.js";
import { parseSealed } from "../src/numbers.js";
import { digest, eightBytes, hash } from "../src/signing.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../docs/vectors.json", import.meta.url), "utf8"));
const final = vectors.results[1].question;
const bls = bls12_381.shortSignatures;
const { secretKey, publicKey } = bls.keygen();

/** The true seal of a height that has one statement. */
function sealed(height: number, said: Map<number, unknown>) {
  const statement = encode(said);
  const message = hash("seal", hex.decode(vectors.network), eightBytes(height), hash("leaf", statement));
  const signature = bls.sign(bls.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"), secretKey).toBytes();
  return { height, index: 0, path: "", signature: base64.encode(signature), statement: base64.encode(statement) };
}

const result = () => decode(base64.decode(final.proof.statement), { useMaps: true }) as Map<number, any>;
const total = (ended: number) => new Map([[5, [ended, 0]]]);

/** A client whose requests get these proofs in turn, and the last for ever. */
function client(...proofs: object[]) {
  return new Tallyhall({
    nodes: ["http://127.0.0.1/0", "http://127.0.0.1/1", "http://127.0.0.1/2", "http://127.0.0.1/3"],
    network: vectors.network,
    publicKey: publicKey.toHex(),
    fetch: async () => Response.json({ status: "final", proof: proofs.length > 1 ? proofs.shift() : proofs[0] }),
  });
}

test("true proofs of one history never pass for a fork", async (t) => {
  t.mock.method(console, "error", () => {});
  const [one, other, truth] = [sealed(4096, total(1)), sealed(4384, total(2)), sealed(5000, result())];
  assert.equal((await client(one, other, truth).get(final.id)).status, "final"); // control

  // Modulo 2^64 these are the heights 4096 and 4384, and both are written 18446744073709556000.
  const hall = client({ ...one, height: 2 ** 64 + 4096 }, { ...other, height: "18446744073709556000" }, truth);
  assert.equal((await hall.get(final.id)).status, "final");
});

test("a proved result has the metadata that was sealed", async () => {
  const statement = result();
  statement.get(2)[11][3] = new TextEncoder().encode(`{"account":9007199254740993}`);
  const { metadata } = await client(sealed(1, statement)).get(final.id);
  assert.equal(String((metadata as { account: unknown }).account), "9007199254740993");

  statement.get(2)[11][3] = new TextEncoder().encode(String.raw`{"a\"1":[-9007199254740993,1e30,0.5,"7",null]}`);
  const other = await client(sealed(1, statement)).get(final.id);
  assert.deepEqual(other.metadata, { 'a"1': [-9007199254740993n, 1e30, 0.5, "7", null] });
});

test("a final result names the link that was not read", async () => {
  const statement = result();
  const reason = (statement.get(2)[4] = "http://a.example/correction could not be read");
  assert.equal((await client(sealed(1, statement)).wait(final.id, "final")).reason, reason);
});

test("blank arguments do not make a proved result unreadable", async () => {
  const statement = result();
  statement.get(2)[11][2] = new TextEncoder().encode(" \n");
  assert.deepEqual(client().verifier.result(sealed(1, statement)).args, {});
});

test("a liar cannot hide that a stream's last result is undone", async () => {
  const question = { ...final, proof: sealed(1, result().set(6, 180000000000001).set(8, 3)) };
  const first = (serving: number) =>
    new Tallyhall({
      nodes: [0, 1, 2, 3].map((i) => `http://127.0.0.1/${i}`),
      network: vectors.network,
      publicKey: publicKey.toHex(),
      token: vectors.tokens[0].token,
      fetch: async (url) =>
        String(url).includes("/page")
          ? Response.json({ events: [{ seq: 180000000000001 }] })
          : serving-- > 0
            ? new Response(`data: ${JSON.stringify({ question })}\n\n`)
            : Response.json({ code: "invalid" }, { status: 422 }),
    })
      .stream({ after: 5 })
      .next();
  await assert.rejects(first(1), RefusedError);
  assert.equal((await first(4)).value.previous, 3); // For another reader, 5 was a rival's, and stands.
});

/** A client of four nodes, the first of which keeps to a history that was given up. */
function recovered(lost: object, others: (url: string) => Response) {
  return new Tallyhall({
    nodes: [0, 1, 2, 3].map((i) => `http://127.0.0.1/${i}`),
    network: vectors.network,
    publicKey: publicKey.toHex(),
    app: "acme",
    key: "01".repeat(32),
    fetch: async (url) => (String(url).startsWith("http://127.0.0.1/0") ? Response.json(lost) : others(String(url))),
  });
}

test("one node's old receipt does not pass for a write", async () => {
  const request = digest({ kind: "cancel", app: "acme", key: "k", subject: "policy", body: "{}" });
  const receipt = { request, kind: "cancel", app: "acme", proof: sealed(7, new Map([[1, hex.decode(request)]])) };
  const hall = recovered({ receipt }, () => Response.json({}, { status: 503 }));
  await assert.rejects(hall.cancel("policy", "k", {}, { signal: AbortSignal.timeout(1000) }), GaveUpError);
});

test("a fork that the nodes excuse stops no client", async (t) => {
  t.mock.method(console, "warn", () => {});
  const kept = sealed(8, result().set(6, 1e14 + 1));
  const hall = recovered({ status: "final", proof: sealed(7, result()) }, (url) =>
    Response.json({ status: "final", proof: kept }, { status: url.endsWith("/v1/forks") ? 422 : 200 }),
  );
  const truth = hall.verifier.result(kept);
  for (let i = 0; i < 60; i++) assert.deepEqual(await hall.get(final.id), truth);
});

test("a read takes no lost result from one node", async () => {
  const hall = recovered({ status: "final", proof: sealed(7, result()) }, () => Response.json({}, { status: 404 }));
  for (let i = 0; i < 60; i++) await assert.rejects(hall.get(final.id), RefusedError);
});

/** Spells a value as scripts/json-cases does. */
function meaning(value: any): string {
  if (value === null || typeof value === "boolean") return String(value);
  if (typeof value === "string") return /\p{Surrogate}/u.test(value) ? "?" : "s" + Buffer.from(value).toString("hex");
  if (Array.isArray(value)) return `[${value.map(meaning).join()}]`;
  if (typeof value === "object") {
    const members = Object.entries(value).map(([name, item]) => `${meaning(name)}:${meaning(item)}`);
    return `{${members.sort().join()}}`;
  }
  const bits = Buffer.alloc(8);
  bits.writeDoubleBE(Number(value) + 0);
  return "n" + bits.toString("hex");
}

test("the parser agrees with the strict reader, and gets past the rest", () => {
  const args = ["run", "./scripts/json-cases", process.env.TALLYHALL_SEED ?? "", process.env.JSON_CASES ?? "3000"];
  const options = { cwd: new URL("../../../..", import.meta.url), encoding: "utf8", maxBuffer: Infinity } as const;
  const lines = execFileSync("go", args, options).trim().split("\n");
  for (const [document, means] of lines.map((line) => line.split(" "))) {
    const value = parseSealed(hex.decode(document!));
    if (means !== "refused") assert.equal(meaning(value), means, document);
  }
  assert.ok(lines.filter((line) => !line.endsWith("refused")).length > 500);
});

test("a one-off with two meanings shows neither", async () => {
  for (const name of ["choices", "sources", "Sources", "\\u017fources", "s\\u006furces"]) {
    const [statement, args] = [result(), `{"sources":["http://a.example/\\":"],"${name}" :["http://b.example/"]}`];
    statement.get(2)[2] = "@" + final.id;
    statement.get(2)[11][2] = new TextEncoder().encode(args);
    const shown = (await client(sealed(1, statement)).wait(final.id, "final")).args;
    assert.deepEqual(shown, name === "choices" ? JSON.parse(args) : { "@ambiguous": args });
  }
});

test("rows are not taken for a change by filter", async () => {
  const checked = { changed: [], proposed: [], renewed: ["a"], unchanged: 0, refused: [] };
  const hall = new Tallyhall({
    nodes: ["http://127.0.0.1/0"],
    network: vectors.network,
    publicKey: publicKey.toHex(),
    token: vectors.tokens[0].token,
    fetch: async () => Response.json(checked),
  });
  const change = { filter: { template: "port" }, rows: [{ id: "a", params: {} }] };
  await assert.rejects(hall.checkChange(change), /rows/);
  await assert.rejects(hall.changeAll(change), /rows/);
});
