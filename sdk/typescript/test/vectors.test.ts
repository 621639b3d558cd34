// Every SDK passes these same vectors.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Tallyhall } from "../src/client.js";
import { Webhook } from "standardwebhooks";
import { BadProofError, questionId, templateDigest, termsDigest, Verifier } from "../src/index.js";
import { digest, Signer, textHash } from "../src/signing.js";

const vectors = JSON.parse(readFileSync("../../docs/vectors.json", "utf8"));
const signer = Signer.ofToken(vectors.network, vectors.tokens[0].token);
const verifier = () => new Verifier(vectors.network, vectors.public_key);

test("tokens", () => {
  for (const { token, app, public_key } of vectors.tokens) {
    const { app: named, publicKey } = Signer.ofToken(vectors.network, token);
    assert.deepEqual([named, publicKey], [app, public_key]);
  }
});

test("requests", () => {
  for (const v of vectors.requests) {
    if (v.text) assert.deepEqual([signer.salt(v), textHash({ words: v.text, salt: v.salt })], [v.salt, v.text_hash]);
    if (v.question_id) assert.equal(questionId(v.app, v.key), v.question_id);
    assert.deepEqual([digest(v), signer.request(v, v.until).signature], [v.digest, v.signature], v.kind);
  }
});

test("a bundle", () => {
  assert.deepEqual(signer.bundle(vectors.bundle.requests, vectors.bundle.until), vectors.bundle);
});

test("calls", () => {
  for (const v of vectors.calls)
    assert.equal(signer.call(v.method, v.target, v.body, v.time)["Tallyhall-Signature"], v.signature);
});

test("digests of terms", () => {
  const { source, params, template_digest, terms_digest } = vectors.terms;
  assert.deepEqual([templateDigest(source), termsDigest(source, JSON.parse(params))], [template_digest, terms_digest]);
});

test("receipts", () => {
  for (const receipt of vectors.receipts) {
    const proved = verifier().receipt({ ...receipt, template: "another" });
    assert.deepEqual([proved.template, proved.terms], [receipt.template, receipt.terms]);
  }
});

test("a receipt gives a status only for its own signature", () => {
  const [receipt, { until }] = [vectors.receipts[0], vectors.requests[0]];
  assert.deepEqual(
    [verifier().statusIn(receipt, until), verifier().statusIn(receipt, until + 1)],
    ["pending", undefined],
  );
});

test("results", () => {
  for (const { seq, previous, question } of vectors.results) {
    const proved: Record<string, unknown> = { paid: 0, award: 0, ...verifier().result(question.proof) };
    for (const [name, want] of Object.entries({ ...question, seq, previous, disputed: undefined })) {
      const got = proved[name];
      if (got instanceof Date) assert.equal(got.getTime(), Date.parse(want as string), name);
      else assert.deepEqual(typeof got === "bigint" ? Number(got) : got, want, name);
    }
  }
});

test("outcomes follow from the proof, whatever a node says", () => {
  assert.ok(vectors.outcomes.length > 0);
  for (const q of vectors.outcomes) {
    const lie = { ...q, outcome: q.outcome === "denied" ? "awarded" : "denied" };
    assert.equal(Reflect.get(verifier().question(lie), "outcome"), q.outcome, q.key);
  }
  assert.ok(!("outcome" in verifier().question({ ...vectors.open[1], outcome: "denied" })));
});

test("false proofs", () => {
  for (const { why, proof } of vectors.false_proofs) assert.throws(() => verifier().result(proof), BadProofError, why);
  for (const key of vectors.false_public_keys) assert.throws(() => new Verifier(vectors.network, key));
});

test("a client refuses another application's token", () => {
  const config = { nodes: ["http://127.0.0.1:1"], network: vectors.network, publicKey: vectors.public_key };
  assert.throws(() => new Tallyhall({ ...config, token: vectors.tokens[0].token, app: "rival" }), /not rival's/);
});

test("a webhook's id is that of its result", () => {
  const final = vectors.results[1].question;
  const secret = "whsec_" + Buffer.alloc(32).toString("base64");
  const deliver = (id: string, data: object) => {
    const [body, now] = [JSON.stringify({ data }), new Date()];
    const headers = {
      "webhook-id": id,
      "webhook-timestamp": String(Math.floor(now.getTime() / 1000)),
      "webhook-signature": new Webhook(secret).sign(id, now, body),
    };
    return verifier().webhook(body, headers, secret, final.owner);
  };
  deliver("9", { question: final }); // control
  assert.throws(() => deliver("9001", { question: final }));
  assert.throws(() =>
    deliver("9", { id: "9", type: "question.parked", question: { status: "pending", owner: final.owner } }),
  );
});

test("words that are too long have no hash that the log would take", () => {
  const digits = (n: number) => textHash({ words: "🌊".repeat(n), salt: "00".repeat(16) }).length;
  assert.deepEqual([digits(2048), digits(2049)], [64, 2]);
});

test("an open question is read from its proof", () => {
  for (const q of vectors.open) {
    const proof = q.open_proof;
    assert.deepEqual(
      verifier().open({ ...q, status: "accepted", award: 999, windows: {}, note: "x" }, vectors.challenge),
      q,
    );
    assert.throws(() => verifier().open(q, "00".repeat(16)), BadProofError);
    for (const lie of [{ since: proof.time }, { time: proof.since }, { entry: proof.time }])
      assert.throws(
        () => verifier().open({ ...q, open_proof: { ...proof, ...lie } }, vectors.challenge),
        BadProofError,
      );
  }
});

test("a refusal is proved only for its own signature and code", () => {
  const [{ of, problem }, request] = [vectors.refused, vectors.requests[0]];
  assert.ok(verifier().refusal(problem, request, of));
  assert.throws(() => verifier().refusal(problem, request, "00".repeat(64)), BadProofError);
  assert.throws(() => verifier().refusal({ ...problem, code: "forbidden" }, request, of), BadProofError);
});

test("a question is proved unknown only to its own reader", () => {
  const { of, problem } = vectors.unknown;
  assert.ok(verifier().unknown(problem, of, vectors.challenge));
  assert.throws(() => verifier().unknown(problem, "00".repeat(16), vectors.challenge), BadProofError);
  assert.throws(() => verifier().unknown(problem, of, "00".repeat(16)), BadProofError);
});

test("a write is signed again, past a sealed date of the log", async (t) => {
  const date = 1_800_000_007_000;
  t.mock.method(Date, "now", () => date - 3_600_000 + Math.round(performance.now()));
  const fetch: typeof globalThis.fetch = async (_, init) =>
    new Headers(init?.headers).get("Tallyhall-Until") === String(date + 10_000)
      ? Response.json({ code: "not_found" }, { status: 404 })
      : Response.json({ date_proof: vectors.unknown.problem.open_proof.time }, { status: 503 });
  const { network, public_key: publicKey } = vectors;
  const { token } = vectors.tokens[0];
  const hall = new Tallyhall({ nodes: ["http://127.0.0.1"], network, publicKey, token, fetch, timeout: 10_000 });
  await assert.rejects(hall.appeal("00".repeat(32), "key", ""), { code: "not_found" });
});
