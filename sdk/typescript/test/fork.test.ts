import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { base64, hex } from "@scure/base";
import { encode } from "cborg";
import { BadProofError, ForkError } from "../src/errors.js";
import { Nodes } from "../src/nodes.js";
import { digest, eightBytes, hash, type Request } from "../src/signing.js";
import type { Receipt } from "../src/types.js";
import { Verifier } from "../src/verifier.js";

const bls = bls12_381.shortSignatures;
const network = new Uint8Array(32);
const { secretKey, publicKey } = bls.keygen();

/** Seals a height whose only statement is the receipt of a question. */
function sealed(height: number, key: string): Receipt {
  const request: Request = { kind: "ask", app: "acme", key, subject: "policy", body: "{}" };
  const statement = encode(new Map([[1, hex.decode(digest(request))]]));
  const message = hash("seal", network, eightBytes(height), hash("leaf", statement));
  const signature = bls.sign(bls.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"), secretKey).toBytes();
  const proof = {
    height,
    index: 0,
    path: "",
    signature: base64.encode(signature),
    statement: base64.encode(statement),
  };
  return { ...request, request: digest(request), proof } as Receipt;
}

test("two seals for one height stop the client, and are shown to every node", async (t) => {
  const logged = t.mock.method(console, "error", () => {});
  const verifier = new Verifier(hex.encode(network), publicKey.toHex());
  verifier.receipt(sealed(7, "a"));
  verifier.receipt(sealed(8, "b"));

  const told: string[] = [];
  const nodes = new Nodes(["http://a", "http://b"], 1000, async (url) => {
    if (String(url).endsWith("/v1/forks")) told.push(String(url));
    return Response.json(sealed(7, "c"));
  });
  const call = { path: "/", believe: (reply: Receipt) => verifier.receipt(reply) };
  await assert.rejects(nodes.anywhere(call, t.signal), ForkError);
  assert.deepEqual(told, ["http://a/v1/forks", "http://b/v1/forks"]);
  assert.equal(logged.mock.callCount(), 1);
  assert.throws(() => verifier.receipt(sealed(9, "d")), ForkError);
});

test("a fork is reported in its plain spelling until it is excused", async (t) => {
  t.mock.method(console, "error", () => {});
  t.mock.method(console, "warn", () => {});
  t.mock.timers.enable({ apis: ["Date"] });
  const verifier = new Verifier(hex.encode(network), publicKey.toHex());
  const [lost, kept] = [sealed(7, "a"), sealed(7, "b")];
  verifier.receipt({ ...lost, proof: { ...lost.proof, padding: "a".repeat(300_000) } } as Receipt);
  const reported: unknown[] = [];
  const fetch: typeof globalThis.fetch = async (url, init) => {
    if (!String(url).endsWith("/v1/forks")) return Response.json(kept);
    return new Response("", { status: reported.push(JSON.parse(String(init?.body)).one) > 1 ? 422 : 503 });
  };
  const nodes = new Nodes(["http://a"], 60_000, fetch, () => verifier.forget());
  const call = { path: "/", believe: (reply: Receipt) => verifier.receipt(reply) };
  await assert.rejects(nodes.anywhere(call, t.signal), ForkError);
  t.mock.timers.tick(120_000);
  await nodes.anywhere(call, t.signal);
  assert.deepEqual(reported, [lost.proof, lost.proof]);
});

test("a seal holds only in the spelling that nodes can read", () => {
  const verifier = new Verifier(hex.encode(network), publicKey.toHex());
  const { proof, ...receipt } = verifier.receipt(sealed(7, "a"));
  const uncompressed = base64.encode(bls.Signature.fromBytes(base64.decode(proof.signature)).toBytes(false));
  for (const signature of [uncompressed, [proof.signature]])
    assert.throws(() => verifier.receipt({ ...receipt, proof: { ...proof, signature } } as Receipt), BadProofError);
});
