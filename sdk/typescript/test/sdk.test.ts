import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  BadProofError,
  GaveUpError,
  generateHolder,
  generateKey,
  pin,
  questionId,
  RefusedError,
  Tallyhall,
  termsDigest,
  UndeterminedError,
  Verifier,
} from "../src/index.js";
import type { Config, Ended, Event, Policy } from "../src/index.js";
import { startCluster, type Cluster } from "./cluster.js";

const { key, publicKey } = generateKey();
// Every claim pays under this one, however often the same closure is claimed.
const template = readFileSync("../../examples/port_closure.yaml", "utf8")
  .replace("name: port_closure", "name: generous")
  .replace(/^incident: .*/m, "pays: every_time");
let cluster: Cluster;
let config: Config;
let hall: Tallyhall;

before(async () => {
  cluster = await startCluster();
  const network = {
    nodes: cluster.nodes.map((node) => node.url),
    network: cluster.network,
    publicKey: cluster.public_key,
  };
  await new Tallyhall({ ...network, token: cluster.token }).enrol({
    name: "acme",
    publicKey,
    allowance: 100,
  });
  config = { ...network, validators: { [cluster.nodes[0]!.url]: 0 }, app: "acme", key, timeout: 240_000 };
  hall = new Tallyhall(config);
  await hall.publish(template);
});
after(() => cluster.stop());

/** Makes a contract that pays 100 a claim, and 150 in all. */
async function insure(id: string, more: Partial<Policy> = {}, from = "generous") {
  await hall.create(from, [{ id, params: terms(), cover: { from: "2000-01-01T00:00:00Z" }, ...more }]);
  return id;
}

const terms = () => ({ sites: cluster.sites, place: "kessa", threshold_hours: 48, payout: 100, cover: 150 });

/** A client whose first replies are rewritten, as a lying node would. */
function deceived(lies: number, lie: (body: string) => string | Response) {
  return new Tallyhall({
    ...config,
    async fetch(url, init) {
      const response = await fetch(url, init);
      if (lies-- <= 0) return response;
      const told = lie(await response.text());
      return typeof told === "string" ? new Response(told) : told;
    },
  });
}

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

const refusal = (status: number) => (error: unknown) =>
  error instanceof RefusedError && error.problem.status === status;

describe("on a healthy cluster", { concurrency: true }, () => {
  test("a signed claim is decided once, and proved", async () => {
    const claim = {
      contract: await insure("once"),
      key: "once",
      args: { statement: "<é> & \u2028 🌊" },
      metadata: { file: "<é>" },
    };
    const final = await hall.decide(claim);
    assert.deepEqual([final.id, final.paid, final.position], [questionId("acme", "once"), 100n, 1]);
    assert.deepEqual(
      [final.key, final.args, final.metadata, final.terms],
      ["once", {}, claim.metadata, termsDigest(template, terms())],
    );
    assert.ok(final.ranges.hours!.min > 48 && final.asked_at < final.ended_at);
    assert.equal((await hall.statements(final.id))[0]?.text, claim.args.statement);
    await hall.erase("once", final.id);
    assert.equal((await hall.statements(final.id))[0]?.status, "erased");
    assert.equal((await hall.decide(claim)).seq, final.seq);
    assert.deepEqual((await hall.contract("once")).state, { claims_paid: 1, cover_left: 50, paid_so_far: 100 });
    await assert.rejects(hall.ask({ ...claim, args: {} }), refusal(409));
    await assert.rejects(new Tallyhall({ ...config, key: generateKey().key }).ask(claim), { code: "unverified" });
    await assert.rejects(hall.get(questionId("acme", "never")), refusal(404));
  });

  test("a token has its scopes, sends a claim again as it was, and is revoked", async () => {
    const claim = { contract: await insure("scoped"), key: "scoped", statement: "We lay at anchor." };
    const expires_at = new Date(Date.now() + 3600_000).toISOString();
    const [{ token, key }, first] = await Promise.all([
      hall.createToken({ name: "shop", scopes: ["ask", "read"], expires_at }),
      hall.ask(claim),
    ]);
    const shop = new Tallyhall({
      ...config,
      key: undefined,
      token,
      fetch: (url, init) => (assert.ok(!JSON.stringify(init).includes(token.slice(3, 67))), fetch(url, init)),
    });
    assert.equal((await shop.ask(claim)).request, first.request);
    await assert.rejects(shop.cancel("scoped", "c"), { code: "insufficient_scope" });
    await hall.amend("scoped", "a", { params: { payout: 50 } });
    await hall.revokeKey(key.public_key);
    await assert.rejects(shop.account(), { code: "bad_credentials" });
  });

  test("a node cannot rename a template", async () => {
    assert.equal(
      (await deceived(1, (body) => body.replaceAll(`"generous"`, `"gener0us"`)).publish(template)).name,
      "generous",
    );
  });

  test("anyone can read the epoch, and nobody can make one up", async () => {
    const stranger = new Tallyhall({ nodes: config.nodes, network: config.network, publicKey: config.publicKey });
    const { epoch, validators } = await stranger.status();
    assert.equal((await stranger.validators()).length, validators);
    assert.deepEqual(await stranger.epoch(epoch), { number: 0, first: 1 });
    await assert.rejects(stranger.handIn(new TextEncoder().encode("{}")), refusal(422));
  });

  test("no lie about a result is believed", async () => {
    const claim = { contract: await insure("lies"), key: "lies" };
    const [final, other] = await Promise.all([
      hall.decide(claim),
      hall.decide({ contract: await insure("other"), key: "other" }),
    ]);
    const { proof } = final;
    const statement = Buffer.from(proof.statement, "base64");
    statement[statement.length - 1]! ^= 1;
    for (const forged of [
      { statement: statement.toString("base64") },
      { index: proof.index ^ 1 },
      { height: proof.height + 1 },
      { signature: "" },
    ]) {
      assert.throws(() => hall.verifier.result({ ...proof, ...forged }), BadProofError);
    }
    assert.throws(() => new Verifier("00".repeat(32), cluster.public_key).result(proof), BadProofError);

    const changed = (fields: object) => (body: string) => JSON.stringify({ ...JSON.parse(body), ...fields });
    for (const lie of [
      changed({ paid: 9999 }),
      changed({ proof: other.proof }),
      changed({ proof: undefined }),
      () => "<html>",
      () => new Response("", { status: 404 }),
    ]) {
      assert.deepEqual(await deceived(1, lie).get(final.id), final);
    }
    const { receipt } = await hall.ask({ contract: "other", key: "other" });
    assert.equal((await deceived(2, changed({ receipt })).ask(claim)).receipt.key, "lies");
  });

  test("an undetermined question is never a success", async () => {
    await hall.publish(
      template
        .replace("name: generous", "name: unsettled")
        .replace("\nsettle:", "\nsettle:\n  pay: award / state.claims_paid"),
    );
    const claim = { contract: await insure("unsettled", {}, "unsettled"), key: "unsettled" };
    await assert.rejects(hall.decide(claim), UndeterminedError);
    const question = await hall.get(questionId("acme", claim.key));
    assert.equal(question.status, "undetermined");
    // @ts-expect-error Only a final question has paid anything.
    assert.equal(question.paid, undefined);
  });

  test("a bad row is named by its number, and the others are taken once", async () => {
    const contract = await insure("batch");
    const rows = [
      { contract, key: "b1" },
      { contract: "nowhere", key: "b2" },
      { contract, key: "has spaces" },
      { contract, key: "b4", args: { incident: 7 } },
      { contract, key: "b5", args: { statement: "<é>" } },
      { contract, key: "b6" },
    ];
    for (const client of [hall, deceived(1, () => new Response("", { status: 503 }))]) {
      const results = await client.askAll(rows);
      assert.deepEqual(
        results.filter((r) => r.error).map((r) => r.row),
        [2, 3, 4],
      );
    }
    await Promise.all(["b1", "b5", "b6"].map((key) => hall.wait(questionId("acme", key), "final")));
    const claims = await all(hall.claims(contract, { limit: 2 }));
    assert.deepEqual(
      claims.map((q) => [q.position, q.paid]),
      [
        [1, 100],
        [2, 50],
        [3, 0],
      ],
    );
    assert.equal((await all(hall.questions({ contract, paid: true, limit: 1 }))).length, 2);
    assert.deepEqual(
      (await all(hall.contracts({ prefix: "bat" }))).map((c) => c.id),
      [contract],
    );
  });

  test("a policy is watched, amended, swept and cancelled", async () => {
    const contract = await insure("lived", {}, "port_closure");
    await hall.watch(contract, { every: "1h" });
    assert.equal((await all(hall.watches())).length, 1);
    assert.equal((await hall.sites(contract))[0]?.rate, 250);
    await hall.unwatch(contract);
    await hall.amend(contract, "raise", { params: { payout: 120 } });
    await hall.cancel(contract, "cancel");
    assert.deepEqual(
      (await hall.policyHistory(contract)).map((revision) => revision.kind),
      ["create", "amend", "cancel"],
    );
    await hall.startSweep(contract, "sweep");
    assert.equal((await hall.sweep("sweep")).contract, contract);
  });

  test("policies are moved, alone and together", async () => {
    const [one, other] = [await insure("moved-1", {}, "port_closure"), await insure("moved-2", {}, "port_closure")];
    const { source } = await hall.template("port_closure");
    const move = { template: (await hall.publish(source.replace("name: port_closure", "name: successor"))).name };
    const filter = { prefix: "moved-" };
    await hall.move(one, "move", move);
    assert.deepEqual((await hall.checkChange({ filter, cancel: {} })).changed, [one, other]);
    assert.deepEqual(await hall.changeAll({ filter, move }), {
      changed: [other],
      proposed: [],
      unchanged: 1,
      refused: [],
    });
    assert.equal((await hall.contract(other)).editions?.length, 2);
    await assert.rejects(hall.changeAll({ filter, amend: { params: { place: "elsewhere" } } }), /cannot be amended/);
    await hall.retire(move.template);
    assert.ok((await hall.template(move.template)).retired);
  });

  test("a webhook is retried until it is taken, and proves itself", async (t) => {
    const [secret, node] = [`whsec_${randomBytes(32).toString("base64")}`, cluster.nodes[0]!.url];
    const deliveries: Event[] = [];
    const receiver = createServer(async (request, response) => {
      const [body, headers] = [await text(request), request.headers as Record<string, string>];
      assert.throws(() => hall.verifier.webhook(body + " ", headers, secret, "acme"));
      assert.throws(() => hall.verifier.webhook(body, headers, secret, "rival"), BadProofError);
      response.writeHead(deliveries.push(hall.verifier.webhook(body, headers, secret, "acme")) === 1 ? 500 : 204).end();
    }).listen(0, "127.0.0.1");
    t.after(() => receiver.close().closeAllConnections());
    await once(receiver, "listening");

    await hall.setWebhook(node, {
      name: "books",
      url: `http://127.0.0.1:${(receiver.address() as AddressInfo).port}/`,
      secret,
    });
    const { id, seq } = await hall.decide({ contract: await insure("hooked"), key: "hooked" });
    const times = (event: string | undefined) => deliveries.filter((e) => e.id === event).length;
    while (times(String(seq)) < 1 || times(deliveries[0]?.id) < 2) await setTimeout(100);
    assert.deepEqual(
      [...new Set(deliveries.filter((e) => e.question.id === id).map((e) => e.type))],
      ["question.accepted", "question.final"],
    );
    const before = times(String(seq));
    await hall.replayWebhook(node, "books", String(seq - 1));
    while (times(String(seq)) === before) await setTimeout(100);
    assert.equal((await hall.webhooks(node)).length, 1);
    await hall.removeWebhook(node, "books");
    await assert.rejects(hall.webhook(node, "books"), refusal(404));
  });
});

// An appeal must be in time. So these share the one thread with no other test's proofs, and do not use the cluster's window of 5 s.
describe("within a window", { concurrency: true }, () => {
  before(() => hall.publish(template.replace("name: generous", "name: contested\nappeal_window: 30s")));

  test("a holder reads and appeals what a stranger cannot see", async () => {
    const { publicKey, token } = generateHolder();
    const [holder, stranger] = [token, cluster.token].map(
      (token) => new Tallyhall({ ...config, app: undefined, key: undefined, token }),
    );
    const { id } = await hall.ask({ contract: await insure("held", { holder: publicKey }, "contested"), key: "held" });
    await assert.rejects(stranger!.get(id), refusal(403));
    assert.equal((await stranger!.totals({ contract: "held" })).count, 0);
    const steps = [];
    for await (const { type, side } of holder!.events({ owner: "acme", signal: AbortSignal.timeout(240_000) })) {
      steps.push([type, side].join(" ").trim());
      if (type === "question.accepted") await holder!.appeal(id, "a", "It was longer.");
      if (type === "question.final") break;
    }
    assert.deepEqual(steps, [
      "question.accepted",
      "question.appealed claimant",
      "question.upheld claimant",
      "question.final",
    ]);
  });

  test("an appeal can be sent again, even after the end", async () => {
    const { id } = await hall.ask({ contract: await insure("appealed", {}, "contested"), key: "appealed" });
    await hall.wait(id, "accepted");
    await hall.appeal(id, "a", "too long");
    await hall.wait(id, "final");
    assert.equal((await hall.appeal(id, "a", "too long")).status, "final");
    await assert.rejects(hall.appeal(id, "b", "too late"), refusal(409));
    assert.equal((await hall.record(id)).appeals?.length, 1);
  });
});

describe("when nodes fail", () => {
  test("a stream and its claims carry on at other nodes, with no gap", async () => {
    let streaming: string | undefined;
    const watched = new Tallyhall({
      ...config,
      fetch: (url, init) => ((streaming = new URL(String(url)).origin), fetch(url, init)),
    });
    const contract = await insure("failover");
    const waiting = new Set(["f1", "f2", "f3"].map((key) => questionId("acme", key)));
    await hall.ask({ contract, key: "f1" });

    let seq = 0;
    for await (const question of watched.stream({ signal: AbortSignal.timeout(240_000) })) {
      assert.equal(question.previous, seq);
      seq = question.seq;
      if (waiting.delete(question.id) && waiting.size === 2) {
        process.kill(cluster.nodes.find((node) => node.url === streaming)!.pid, "SIGKILL");
        await hall.askAll([
          { contract, key: "f2" },
          { contract, key: "f3" },
        ]);
      }
      if (waiting.size === 0) break;
    }
  });

  test("a node that leaves a result out of a stream is left", async () => {
    const results: Ended[] = [];
    for await (const question of hall.stream()) if (results.push(question) === 2) break;
    const renumbered = `data: ${JSON.stringify({ id: "1", question: { status: "final", proof: results[1]!.proof } })}\n\n`;
    let lies = 1;
    const client = new Tallyhall({
      ...config,
      fetch: async (url, init) => (lies-- > 0 ? new Response(renumbered) : fetch(url, init)),
    });
    const failures: unknown[] = [];
    for await (const question of client.stream({ onFailure: (error) => failures.push(error) })) {
      assert.deepEqual(question, results[0]);
      break;
    }
    assert.ok(failures[0] instanceof BadProofError);
  });

  test("a node that hangs is joined by another, with the same key", async () => {
    const keys: unknown[] = [];
    const client = new Tallyhall({
      ...config,
      patience: 200,
      fetch: (url, init) =>
        keys.push(new Headers(init?.headers).get("Idempotency-Key")) === 1
          ? once(init!.signal!, "abort").then(() => Response.error())
          : fetch(url, init),
    });
    await client.ask({ contract: "failover", key: "hung" });
    assert.ok(keys.length > 1 && keys.every((key) => key === "hung"));
  });

  test("with no node in reach, a call gives up and says why", async () => {
    const lost = new Tallyhall({ ...config, nodes: ["http://127.0.0.1:2"], timeout: 300 });
    await assert.rejects(lost.ask({ contract: "failover", key: "lost" }), GaveUpError);
  });
});

test("a cap is set, read and removed", async () => {
  await hall.setCap({ pause_watches: false, monthly: 1e12, daily: 0 });
  assert.deepEqual((await hall.spending()).cap, { monthly: 1e12 });
  await hall.setCap({});
  assert.deepEqual((await hall.spending()).cap, {});
});

const book = (prefix: string): Policy[] =>
  Array.from({ length: 5000 }, (_, i) => ({ id: prefix + i, params: terms() }));

async function inForce(prefix: string): Promise<string[]> {
  const ids = [];
  for await (const { id } of hall.contracts({ prefix, limit: 1000 })) ids.push(id);
  return ids.sort();
}

test("a load with bad rows makes none, and names them all", async () => {
  const policies = book("load-");
  policies[4000]!.params = {};
  policies[4999] = { ...policies[0]!, public: true };
  const { message, load }: RefusedError = await hall.create("generous", policies).catch((error) => error);
  assert.match(message, /contracts\[4000\].params.*0 policies were made/s);
  assert.deepEqual([...load!.refused.keys()], [4000, 4999]);
  assert.deepEqual(await inForce("load-"), []);
});

test("a load that fails part way says what was made", async () => {
  // The id is taken after the check.
  const hall = new Tallyhall({
    ...config,
    fetch: async (url, init) => (String(url).endsWith("/checks") ? Response.json({ refused: [] }) : fetch(url, init)),
  });
  await insure("part-4000");
  const { message, load }: RefusedError = await hall.create("generous", book("part-")).catch((error) => error);
  assert.match(message, /contracts\[4000\].id/);
  assert.ok(load!.made.length > 0);
  assert.deepEqual(await inForce("part-"), [...load!.made, "part-4000"].sort());
});

test("the keepers take statements whose rows were signed together", async () => {
  const contract = await insure("bundled");
  const rows = ["one", "two", "three"].map((statement) => ({ contract, key: `bundled-${statement}`, statement }));
  for (const { row, question } of await hall.askAll(rows))
    assert.equal((await hall.statements(question!.id))[0]?.text, rows[row - 1]!.statement);
});

test("one node proves an open question, and a refusal", async () => {
  await hall.publish(template.replace("name: generous", "name: unhurried\nappeal_window: 2h"));
  const { id } = await hall.ask({ contract: await insure("unhurried", {}, "unhurried"), key: "proved" });
  for (const q of [await hall.wait(id, "accepted"), await hall.get(id)])
    assert.ok(q.status === "accepted" && q.appealable && q.open_proof);
  await assert.rejects(hall.get("00".repeat(16)), { proved: true });
  await assert.rejects(hall.ask({ contract: "no-such", key: "refused" }), { proved: true });
});

test("asks that come together share a signature, and one that is refused is sent alone", async () => {
  const [contract, alone] = [await insure("bundled"), new Set<string | null>()];
  const busy = new Tallyhall({
    ...config,
    fetch(url, init) {
      alone.add(new Headers(init?.headers).get("Idempotency-Key"));
      return fetch(url, init);
    },
  });
  const rows = Array.from({ length: 40 }, (_, n) => ({ contract: n === 20 ? "absent" : contract, key: `b-${n}` }));
  const results = await Promise.allSettled(rows.map((row) => busy.ask(row)));
  assert.deepEqual(
    results.map((r) => (r.status === "fulfilled" ? r.value.id : (r.reason as RefusedError).problem.status)),
    rows.map(({ key }, n) => (n === 20 ? 404 : questionId("acme", key))),
  );
  assert.ok(alone.has("b-0") && alone.has("b-20") && alone.size < rows.length, [...alone].join());
});

test("a dev network is found, and a policy's label is proved", async () => {
  assert.throws(() => Tallyhall.fromDev(`${cluster.dir}/elsewhere`), /no dev network is running/);
  const demo = Tallyhall.fromDev(cluster.dir);
  const [contract, metadata] = ["BW/1", { broker: "A & B" }];
  const cover = { from: "2000-01-01T00:00:00Z" };
  await demo.create("port_closure", [{ id: contract, params: terms(), cover, currency: "EUR", metadata }]);
  const { id } = await demo.ask({ contract, key: "labelled" });
  for (const question of [await demo.get(id), await demo.wait(id, "final")])
    assert.deepEqual([question.currency, question.policy_metadata], ["EUR", metadata]);
  const totals = await demo.totals({ contract });
  assert.deepEqual([totals.paid, totals.currencies], [0, { EUR: { awarded: 100, paid: 100 } }]);
});

test("a one-off question is one call", async () => {
  const sources = cluster.sites.map((site) => `${site}/port/kessa/latest`);
  const question = '港 "{x}"\nWas the port of Kessa closed for over 48 hours?';
  const final = await hall.decideOneOff({ key: "one-off", question, sources, answer: "bool" });
  assert.deepEqual(
    [final.outcome, final.answer, final.args],
    ["awarded", { value: true }, { question, sources, answer: "bool" }],
  );
  assert.ok(
    final.quotes?.length && final.quotes.every(({ url, passage }) => sources.includes(url) && passage.includes("53")),
  );
  assert.deepEqual(await hall.decideOneOff({ answer: "bool", sources, question, key: "one-off" }), final);

  const swapped = pin(sources[0]!, new Uint8Array());
  assert.ok(swapped.endsWith("#sha256=e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"));
  const { outcome } = await hall.decideOneOff({ key: "swapped", question, sources: [swapped], answer: "bool" });
  assert.equal(outcome, "unresolved");
});

test("an unresolved claim is retried and ruled on", async () => {
  const own = generateKey();
  await Tallyhall.fromDev(cluster.dir).enrol({ name: "surveyor", publicKey: own.publicKey, allowance: 0 });
  const surveyor = new Tallyhall({ ...config, app: "surveyor", key: own.key });
  const params = { ...terms(), sites: cluster.sites.map((site) => `${site}/nothing-here`) };
  const contract = await insure("surveyed", { params, adjuster: "surveyor" }, "port_closure");
  const claim = await hall.decide({ contract, key: "surveyed", metadata: { desk: "north" } });
  const retry = await hall.wait((await hall.retry(claim.id)).id, "final");
  assert.deepEqual([retry.key, retry.metadata, retry.outcome], [`${claim.id}/retry`, claim.metadata, "unresolved"]);

  const facts = { closed: true, began: "2025-06-01", hours: 53 };
  const rule = async () => (await surveyor.adjust(claim.id, facts, { reason: "From the port's log." })).id;
  const ruling = await hall.wait(await rule(), "final");
  assert.deepEqual([ruling.paid, ruling.note, ruling.metadata], [100n, "adjusted", claim.metadata]);
  assert.equal(await rule(), (await hall.adjustment(claim.id)).ruling);
  await hall.move(contract, "dated", { loss: { claim: claim.id, began: "2025-06-01" } });
  assert.equal((await hall.wait(await rule(), "final")).paid, 0n);
  await assert.rejects(hall.retry(ruling.id), { code: "conflict" });
});
