import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { boundOf } from "../src/bounds.js";
import { runInNewContext } from "node:vm";
import { Tallyhall } from "../src/client.js";
import { BadProofError, GaveUpError, RefusedError } from "../src/errors.js";
import { Nodes, readBounded, type Call } from "../src/nodes.js";
import { Session } from "../src/session.js";
import { Standing } from "../src/standing.js";
import type { EventOptions } from "../src/stream.js";
import type { Open, Row } from "../src/types.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../docs/vectors.json", import.meta.url), "utf8"));
const [undetermined, final] = vectors.results.map((result: { question: unknown }) => result.question);

function client(
  nodes: number,
  reply: (url: URL, body: string, headers: Headers) => Response | Promise<Response>,
  patience = 20,
  stand = [7, 9], // the results that its nodes list, whatever else they say
) {
  return new Tallyhall({
    nodes: Array.from({ length: nodes }, (_, i) => `http://127.0.0.1/${i}`),
    network: vectors.network,
    publicKey: vectors.public_key,
    token: vectors.tokens[0].token,
    patience,
    fetch: async (url, init) =>
      /events\/page.*types=/.test(String(url))
        ? Response.json({ events: stand.map((seq) => ({ seq })) })
        : reply(new URL(String(url)), String(init?.body), new Headers(init?.headers)),
  });
}

const events = (...list: object[]) => new Response(list.map((event) => `data: ${JSON.stringify(event)}\n\n`).join(""));

/** The first node that is asked says `first`. All the others are honest. */
async function streamed(first: object[]): Promise<string[]> {
  let visits = 0;
  const hall = client(4, (url) => {
    if (visits++ === 0) return events(...first);
    const after = Number(url.searchParams.get("after"));
    const results = [undetermined, final].filter(({ proof }) => hall.verifier.result(proof).seq > after);
    return events(...results.map((question) => ({ question })));
  });
  const got: string[] = [];
  try {
    for await (const q of hall.stream({ signal: AbortSignal.timeout(20_000) })) {
      if (got.push(`${q.seq} ${q.status}`) && q.seq === 9) break;
    }
  } catch {
    got.push("and then nothing");
  }
  assert.equal(visits, 2, "the first honest node has them all");
  return got;
}

test("control: a stream leaves a node that skips a result", async () => {
  assert.deepEqual(await streamed([{ question: final }]), ["7 undetermined", "9 final"]);
});

test("a stream yields nothing unproved, and one node cannot move its cursor", async () => {
  const question = { status: "accepted", owner: final.owner, seq: 999999999, previous: 0, award: 9000000 };
  const lie = { id: "999999999-1-0", type: "question.accepted", question };
  assert.deepEqual(await streamed([lie]), ["7 undetermined", "9 final"]);
});

test("one node cannot take a single result out of a stream", async () => {
  const question = { ...undetermined, status: "pending", seq: 7, previous: 0 };
  const lie = { id: "7-1-0", type: "question.parked", question };
  assert.deepEqual(await streamed([lie]), ["7 undetermined", "9 final"]);
});

test("13 liars of 40 cannot end the wait for an acknowledged question", async () => {
  let asked = 0;
  const hall = client(40, async (url) => {
    if (Number(url.pathname.split("/")[1]) < 13) return Response.json({ code: "invalid" }, { status: 422 });
    await new Promise((resolve) => setTimeout(resolve, 20));
    return Response.json(++asked > 80 ? final : { id: final.id, status: "pending" });
  });
  await assert.doesNotReject(hall.wait(final.id, "final"), RefusedError);
});

test("one node cannot throttle a stream", async () => {
  const notice = { id: "0-1-0", type: "question.parked", question: { status: "pending" } };
  let visits = 0;
  const hall = new Tallyhall({
    nodes: ["http://127.0.0.1/0", "http://127.0.0.1/1"],
    network: vectors.network,
    publicKey: vectors.public_key,
    patience: 100,
    async fetch(_, init) {
      if (visits++ > 0) return events({ question: final });
      let index = 0;
      const pull = async (drip: ReadableStreamDefaultController) => {
        await new Promise((resolve) => setTimeout(resolve, 10));
        init!.signal!.throwIfAborted();
        drip.enqueue(new TextEncoder().encode(`data: ${JSON.stringify({ ...notice, id: `0-1-${index++}` })}\n\n`));
      };
      return new Response(new ReadableStream({ pull }));
    },
  });
  for await (const { seq } of hall.events({ signal: AbortSignal.timeout(20_000) })) if (seq === 9) break;
});

/** A reply that never ends. The fetch of `client` heeds no signal, like Node's own after a garbage collection. */
function endless(first: string, status = 200) {
  let cancel!: () => void;
  const hungUp = new Promise<void>((resolve) => (cancel = resolve));
  const body = new ReadableStream({ start: (out) => out.enqueue(new TextEncoder().encode(first)), cancel });
  return { response: new Response(body, { status }), hungUp };
}

for (const status of [200, 503]) {
  test(`a stream leaves a node that falls silent after a ${status}`, { timeout: 20_000 }, async () => {
    const silent = endless(": wait\n\n", status);
    let visits = 0;
    const hall = client(4, () => (visits++ === 0 ? silent.response : events({ question: undetermined })));
    for await (const { seq } of hall.stream()) if (seq === 7) break;
    await silent.hungUp;
  });
}

test("a stream that is left hangs up", { timeout: 20_000 }, async () => {
  const open = endless(`data: ${JSON.stringify({ question: undetermined })}\n\n`);
  for await (const { seq } of client(1, () => open.response, 60_000).stream()) if (seq === 7) break;
  await open.hungUp;
});

test("a call hangs up on a reply that never ends", { timeout: 20_000 }, async () => {
  const silent = endless("{");
  let visits = 0;
  await client(4, () => (visits++ === 0 ? silent.response : Response.json(final))).get(final.id);
  await silent.hungUp;
});

// Node 0 says that it has looked far past the event, and nodes 1 and 2 have looked into what a recovery gave up.
test("events cross a gap that takes many turns to scan", async () => {
  const node = ({ pathname, searchParams }: URL) => {
    const after = Number(searchParams.get("after"));
    if (after === 77) return Response.json({ code: "invalid" }, { status: 422 });
    if (!pathname.startsWith("/3/")) return new Response(`id: ${pathname.startsWith("/0/") ? 999999 : 77}\n\n`);
    return after === 2 ? events({ question: final }) : new Response(`id: ${after + 1}\n\nid: 99\n`);
  };
  const { value } = await client(4, node, 1000)
    .events({ signal: AbortSignal.timeout(60_000) })
    .next();
  assert.equal(value.seq, 9);
});

test("a node is not asked whose webhooks it has", async () => {
  const hall = client(1, () => Response.json({ validator: 1 }));
  await assert.rejects(hall.removeWebhook("http://127.0.0.1/0", "books"), /number of the validator/);
});

/** Removes a webhook at a node whose serial rises with every change that it is sent. It answers them in turn. */
function removal(statuses: number[], delay = 0) {
  const sent: (string | null)[] = [];
  const hall = new Tallyhall({
    nodes: ["http://127.0.0.1/0"],
    validators: { "http://127.0.0.1/0": 0 },
    network: vectors.network,
    publicKey: vectors.public_key,
    token: vectors.tokens[0].token,
    patience: delay ? 10 : 60_000,
    fetch: async (url, init) => {
      if (init?.method === "GET") return Response.json({ serial: sent.length, webhooks: [] });
      const status = statuses[sent.push(new URL(String(url)).searchParams.get("serial")) - 1];
      if (sent.length === 1) await new Promise((resolve) => setTimeout(resolve, delay));
      return Response.json({}, { status });
    },
  });
  return { hall, sent, done: hall.removeWebhook("http://127.0.0.1/0", "books") };
}

test("a change of a webhook that a proxy may have repeated is not made afresh", async () => {
  const { sent, done } = removal([409, 200]);
  await assert.rejects(done, { name: "GaveUpError", message: /may have been made/ });
  assert.deepEqual(sent, ["0"]);
});

test("a client's own changes of webhooks take turns", async () => {
  const { hall, sent, done } = removal([200, 200]);
  await Promise.all([done, hall.removeWebhook("http://127.0.0.1/0", "audit")]);
  assert.deepEqual(sent, ["0", "1"]);
});

test("a change of a webhook that is in doubt is not made afresh", async () => {
  const { sent, done } = removal([503, 409, 200]);
  await assert.rejects(done, { name: "GaveUpError", message: /may have been made/ });
  assert.deepEqual(sent, ["0", "0"]);
});

test("a change of a webhook waits for a slow reply", async () => {
  const { sent, done } = removal([200, 409, 200], 200);
  await done;
  assert.deepEqual(sent, ["0"]);
});

test("what JSON would turn into null is never sent", async () => {
  let sent = 0;
  const hall = client(1, () => Response.json({}, { status: ++sent && 422 }));
  const foreign = [runInNewContext("new Date('never')"), runInNewContext("Object(NaN)")];
  const wrapped = [null, undefined, NaN].map((value) => ({ toJSON: () => value }));
  for (const bad of [NaN, Infinity, new Date("never"), ...foreign, ...wrapped]) {
    await assert.rejects(hall.ask({ contract: "p", key: "k", args: { loss: bad } }), TypeError);
    await assert.rejects(hall.amend("p", "k", { params: { deductible: bad } }), TypeError);
    await assert.rejects(hall.create("t", [{ id: "p", params: { deductible: bad } }]), TypeError);
  }
  assert.equal(sent, 0);
  const good = { none: null, absent: undefined, at: runInNewContext("new Date(0)"), sum: { toJSON: () => 0 } };
  await assert.rejects(hall.amend("p", "k", { params: good }), RefusedError);
});

// The lies that every SDK must see through.

const parts: Record<string, unknown> = {
  $undetermined: undetermined,
  $final: final,
  $receipt: vectors.receipts[1],
  $id: final.id,
  $request: final.request,
};
const lies = JSON.parse(readFileSync(new URL("../../../lies.json", import.meta.url), "utf8"), (_, value) =>
  typeof value === "string" && value in parts ? parts[value] : value,
);

function scripted(
  script: { status?: number; body?: object; events?: { id: string }[]; most?: number },
  url: URL,
): Response {
  if (!url.pathname.endsWith("/events")) return Response.json(script.body, { status: script.status });
  const [after, all] = [url.searchParams.get("after"), script.events ?? []];
  const start = after === "0" ? 0 : all.findIndex(({ id }) => id === after) + 1 || all.length;
  return events(...all.slice(start).slice(0, script.most));
}

async function ids(stream: AsyncIterable<{ id: string; seq?: number }>): Promise<string[]> {
  const got: string[] = [];
  for await (const { id, seq } of stream) if (got.push(String(seq ?? id)) && seq === 9) break;
  return got;
}

const { contract, key, args, metadata, links } = final;
const row = { contract, key, args, metadata, links, statement: vectors.requests[1].text };
const status = (q?: { status: string; contract: string }) => [q?.status, q?.contract];
const soon = () => ({ signal: AbortSignal.timeout(60_000) });
const calls: Record<string, (hall: Tallyhall) => Promise<unknown[]>> = {
  get: async (hall) => status(await hall.get(final.id)),
  windows: async (hall) => {
    const q = (await hall.get(final.id)) as Open;
    return [q.key, ...[q, q.windows?.payer, q.windows?.claimant].map((w) => w?.appealable_until?.slice(11, 19))];
  },
  wait: async (hall) => status(await hall.wait(final.id, "final")),
  "wait until accepted": async (hall) => status(await hall.wait(final.id, "accepted")),
  ask: async (hall) => status(await hall.ask(row)),
  "ask all": async (hall) => status((await hall.askAll([row]))[0]!.question),
  list: async (hall) => status((await hall.questions().next()).value),
  keys: async (hall) => (await hall.keys()).map(({ name }) => name),
  statements: async (hall) => (await hall.statements(final.id)).map(({ text }) => text),
  sweep: async (hall) => [(await hall.sweep("storm")).asked],
  "hand in": async (hall) => [(await hall.handIn(new Uint8Array())).number],
  stream: (hall) => ids(hall.stream(soon())),
  events: (hall) => ids(hall.events(soon())),
  "events from now": (hall) => ids(hall.events({ after: "now", ...soon() })),
};

for (const { call, lie, after = 0, truth, want } of lies.cases) {
  test(`${call}: ${lie}`, async () => {
    const asked = new Set<string>();
    const reply = (url: URL) => {
      const node = url.pathname.split("/")[1]!;
      const place = [...asked.add(node)].indexOf(node) - after;
      return scripted(lies.replies[place === 0 || place === 1 ? lie : truth], url);
    };
    const words = await calls[call]!(client(7, reply, 60_000)).catch((error) => [error.code ?? error]);
    assert.equal(words.join(" "), want);
    assert.ok(asked.size > 2);
  });
}

test("a statement goes to thirteen nodes of many", async (t) => {
  const asked = new Set<string>();
  const node = async (url: URL) => {
    await new Promise((resolve) => setTimeout(resolve, 2 * asked.add(url.pathname).size));
    return scripted(lies.replies.taken, url);
  };
  const hall = client(400, node, 60_000);
  t.mock.method(hall.verifier, "statusIn", () => "pending");
  await hall.ask(row);
  assert.equal(asked.size, 13);
});

test("an appeal with no receipt goes to ever more nodes", async () => {
  const waiting: (() => void)[] = [];
  const flooded = async () => {
    await new Promise<void>((resolve) => waiting.push(resolve) >= 7 && waiting.forEach((go) => go()));
    return Response.json({ code: "not_appealable" }, { status: 409 });
  };
  await assert.rejects(client(7, flooded).appeal(final.id, "a", "", soon()), RefusedError);
});

test("a row of a batch is refused by over a third of many nodes", async () => {
  const asked = new Set<string>();
  const hall = client(40, (url) => (asked.add(url.pathname), scripted(lies.replies["row refused"], url)), 60_000);
  assert.ok((await hall.askAll([row]))[0]!.error instanceof RefusedError);
  assert.ok(asked.size >= 14 && asked.size <= 17, `${asked.size} were asked`);
});

/** Has a second pass for the client's timers in each turn of the event loop, and returns how many have. */
function hurry(t: TestContext): () => number {
  let seconds = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const clock = setInterval(() => (seconds++, t.mock.timers.tick(1000)));
  t.after(() => clearInterval(clock));
  return () => seconds;
}

test("13 liars of 40 cannot hide that a stream is refused", async (t) => {
  hurry(t);
  let visits = 0;
  const hall = client(40, (url) => {
    if (++visits > 40) return events({ question: undetermined }, { question: final }); // which ends the test
    return Number(url.pathname.split("/")[1]) < 13 ? events() : Response.json({}, { status: 401 });
  });
  await assert.rejects(ids(hall.stream()), RefusedError);
});

test("a proved receipt outlasts the signature that it was given for", async (t) => {
  const seconds = hurry(t);
  let [asked, refused] = [0, 0];
  const hall = client(4, (url) => {
    if (asked++ === 0 || refused === 8) return scripted(lies.replies.taken, url);
    return seconds() < 130 ? new Response(null, { status: 503 }) : (refused++, new Response(null, { status: 401 }));
  });
  await assert.doesNotReject(hall.ask(row, { signal: new AbortController().signal }));
});

test("junk notices cannot starve events", async (t) => {
  hurry(t);
  const notice = (id: string) => ({ id, question: { status: "pending" } });
  const stop = new AbortController();
  let turns = 0;
  const reply = (url: URL) => {
    if (++turns > 100) stop.abort();
    if (turns % 3 === 0) return events(...Array.from({ length: 10_000 }, (_, i) => notice(`0-${turns}-${i}`)));
    return events(url.searchParams.get("after") === "0" ? notice("0-1-0") : { question: final });
  };
  await assert.doesNotReject(ids(client(100, reply, 1e8).events({ signal: stop.signal })));
});

test("a receipt that a node has altered beside its proof is refused", async () => {
  for (const lie of [{ request: "00".repeat(32) }, { subject: "other" }, { body: "{ }" }, { app: "rival" }]) {
    let asked = 0;
    const { body } = lies.replies.taken;
    const hall = client(
      4,
      () => Response.json(++asked === 2 ? { ...body, receipt: { ...body.receipt, ...lie } } : body),
      60_000,
    );
    assert.deepEqual((await hall.ask(row)).receipt, body.receipt);
    assert.throws(() => hall.verifier.receipt({ ...body.receipt, ...lie }), BadProofError);
  }
});

const place = (asked: Set<string>, url: URL, node = url.pathname.split("/")[1]!) => [...asked.add(node)].indexOf(node);

/** Has the first node that is asked list these, and the others none. All refuse a read of one question. */
function listing(questions: object[], status: number, code: string) {
  const [asked, reads] = [new Set<string>(), [] as URL[]];
  const reply = (url: URL) => {
    if (url.pathname.endsWith("/questions")) return Response.json({ questions: place(asked, url) ? [] : questions });
    return (reads.push(url), Response.json({ code }, { status }));
  };
  return { first: client(4, reply, 60_000).questions().next(), reads };
}

test("a liar cannot have more than a page read again", async () => {
  const { first, reads } = listing(Array(1001).fill({ id: final.id }), 404, "not_found");
  assert.deepEqual([(await first).done, reads.length], [true, 0]);
});

test("a cursor that rewinds a list repeats nothing", async () => {
  const page = { questions: [{ id: final.id, status: "pending" }, final], contracts: [{ id: "kessa" }] };
  const hall = client(1, (url) => Response.json({ ...page, next: url.searchParams.get("cursor") ? "" : "0." }));
  const listed: string[] = [];
  for await (const { status } of hall.questions()) listed.push(status);
  for await (const { id } of hall.contracts()) listed.push(id);
  assert.deepEqual(listed, ["pending", "final", "kessa"]);
});

test("a list is not cut short in silence by a revocation", async () => {
  await assert.rejects(listing([final], 401, "bad_credentials").first, { code: "bad_credentials" });
});

/** Appeals at seven nodes, of which the first two that are asked lie. Returns the refusal, and the answers signed for. */
async function appealed(stands: number, overturns?: number): Promise<[string, ...number[]]> {
  const [asked, signed] = [new Set<string>(), new Set<number>()];
  const reply = (url: URL, body: string) => {
    const named: number = JSON.parse(body).overturns;
    signed.add(named);
    const code = place(asked, url) < 2 || named < stands ? "answer_changed" : "not_appealable";
    return Response.json({ code }, { status: 409 });
  };
  const refusal = await client(7, reply, 60_000)
    .appeal(final.id, "a", "It was open.", { overturns })
    .catch((error) => error);
  return [refusal.code, ...signed];
}

test("an appeal is signed for the next answer only once an honest node says that it has changed", async () => {
  assert.deepEqual(await appealed(0), ["not_appealable", 0]);
  assert.deepEqual(await appealed(2), ["not_appealable", 0, 1, 2]);
});

test("an appeal that names its answer is signed for no other", async () => {
  assert.deepEqual(await appealed(2, 0), ["answer_changed", 0]);
  assert.deepEqual(await appealed(2, 1), ["answer_changed", 1]);
});

test("a key or a cap with a misspelt member is never signed", async () => {
  let sent = 0;
  const hall = client(1, () => (sent++, Response.json({ code: "invalid" }, { status: 422 })));
  const scopes: ["read"] = ["read"];
  await assert.rejects(hall.createToken({ scopes, ...{ expiresAt: "2027-01-31T00:00:00Z" } }), TypeError);
  await assert.rejects(hall.createToken({ scopes, expires_at: "next week" }), TypeError);
  await assert.rejects(hall.setCap({ monthly: 0, ...{ dayly: 1000 } }), TypeError);
  assert.equal(sent, 0);
  await assert.rejects(hall.createToken({ scopes, expires_at: "2027-01-31T00:00:00Z" }), RefusedError); // control
});

test("a limit that cannot be read is not signed as no limit", async () => {
  const hall = client(1, () => Response.json({ code: "invalid" }, { status: 422 }));
  for (const daily of [Number(undefined), "" as unknown as number]) {
    await assert.rejects(hall.setCap({ daily }), TypeError);
  }
  for (const expires_at of ["", "1970-01-01T00:00:00Z"]) {
    await assert.rejects(hall.createToken({ scopes: ["read"], expires_at }), TypeError);
  }
});

test("a refusal says whether it is for good, and the write has had no other key", async () => {
  for (const status of [400, 402, 413, 422, 503]) {
    const problem = status === 503 ? { code: "unverified" } : {};
    const keys = new Set<string | null>();
    const hall = client(
      4,
      (_url, _body, headers) => (keys.add(headers.get("Idempotency-Key")), Response.json(problem, { status })),
    );
    await assert.rejects(hall.ask(row), (error: RefusedError) => error.forGood === [402, 422].includes(status));
    assert.deepEqual([...keys], [row.key]);
  }
});

test("links that a liar could carry as other links are never signed", async () => {
  const hall = client(1, () => Response.json({ code: "malformed" }, { status: 400 }));
  for (const links of [[""], ["https://a.example/ https://b.example/"]]) {
    await assert.rejects(hall.ask({ ...row, links }), TypeError);
    await assert.rejects(hall.appeal(final.id, "a", "", { links }), TypeError);
  }
});

const parked = { id: "7-5-0", type: "question.parked", question: { id: "q", status: "pending" } };

test("a gap is told once, and no liar chooses where to read again", async () => {
  const told = async (options: EventOptions, ...served: object[]) => {
    const got = [];
    for await (const { seq, missed_after } of client(4, () => events(...served), 1e8).events(options)) {
      if (got.push(missed_after) && seq === 9) break;
    }
    return got;
  };
  for (const missed_after of ["7", "0", "999999", "now", 5]) {
    const served = [{ question: undetermined }, { ...parked, missed_after }, { question: final }];
    assert.deepEqual(await told({}, ...served), [undefined, "7", undefined]);
    assert.deepEqual(await told({ types: ["question.final"] }, ...served), ["7"]);
    assert.deepEqual(await told({ after: "7" }, { question: final, missed_after }), ["7"]);
  }
});

test("a liar cannot have events from now refused", async () => {
  const givenUp = "7-999-0";
  let liar: string | undefined;
  const reply = (url: URL) => {
    const [after, node] = [url.searchParams.get("after"), url.pathname.split("/")[1]];
    const lies = (liar ??= node) === node;
    if (after === "now") return Response.json({ next: lies ? givenUp : "7-999-7999999" });
    if (lies) return events(parked);
    return after === givenUp ? Response.json({ code: "invalid" }, { status: 422 }) : events({ question: final });
  };
  await assert.doesNotReject(ids(client(4, reply, 1e8).events({ after: "now" })));
  // A reader who was served that event must hear that it is undone.
  await assert.rejects(ids(client(4, reply, 1e8).events({ after: givenUp })), RefusedError);
});

test("a liar cannot put now at a result that was given up", async () => {
  let liar: string | undefined;
  const reply = (url: URL) => {
    const [after, node] = [url.searchParams.get("after"), url.pathname.split("/")[1]];
    const lies = (liar ??= node) === node;
    if (after === "now") return Response.json({ next: lies ? "12-999-0" : "180000000000001-999-7999999" });
    return after === "0" ? events({ question: final }) : Response.json({ code: "invalid" }, { status: 422 });
  };
  await assert.doesNotReject(ids(client(4, reply, 1e8).events({ after: "now" })));
  // A reader who was served that result must hear that it is undone.
  await assert.rejects(ids(client(4, reply, 1e8).events({ after: "12" })), RefusedError);
});

test("a reply of millions of values is not parsed, but a large record is, whatever its passages hold", async () => {
  const read = (text: string) =>
    readBounded(new Response(text), new AbortController().signal, boundOf("GET", "/v1/questions/0/record"));
  await assert.rejects(read('["\\\\",' + "[],".repeat(1 << 20) + "0]"), /too many values/);
  const seat = Object.fromEntries(Array.from({ length: 43 }, (_, i) => [`field${i}`, i]));
  const rounds = Array(42).fill({ seats: Array(400).fill(seat) });
  await assert.doesNotReject(read(JSON.stringify({ passage: '\\"[{,'.repeat(1 << 20), rounds })));
});

test("a book may take longer than the timeout, which is for each of its requests", async (t) => {
  const timers: AbortController[] = [];
  t.mock.method(AbortSignal, "timeout", () => timers[timers.push(new AbortController()) - 1]!.signal);
  const hall = client(1, (url) => {
    if (url.pathname.endsWith("/checks")) return Response.json({ refused: [] });
    timers[0]!.abort();
    return Response.json({}, { status: 422 });
  });
  const book = ["a", "b"].map((id) => ({ id, params: {} }));
  await assert.rejects(hall.create("t", book), RefusedError);
  assert.equal(timers.length, 2);
});

test("a stream takes no lost result from one node", async () => {
  for (const listed of [[7], []]) {
    let visits = 0;
    const reply = ({ pathname }: URL) => {
      if (pathname.endsWith("/events")) return events({ question: visits++ === 0 ? final : undetermined });
      return pathname.endsWith(undetermined.id) ? Response.json(undetermined) : Response.json({}, { status: 404 });
    };
    for await (const { seq } of client(4, reply, 60_000, listed).events()) {
      assert.equal(seq, 7);
      break;
    }
  }
});

/** Only the first node lists this question, and every node shows it. */
async function listedByOne(question: object, filter = {}): Promise<unknown[]> {
  let pages = 0;
  const hall = client(
    4,
    (url) => Response.json(url.pathname.endsWith("/questions") ? { questions: pages++ ? [] : [question] } : question),
    60_000,
  );
  const listed = [];
  for await (const q of hall.questions(filter)) listed.push(q);
  return listed;
}

test("a listed result that is read again is as it was sealed", async () => {
  for (const result of [final, undetermined])
    assert.deepEqual(await listedByOne({ ...result, paid: 999999, key: "another" }), [result]);
});

test("a result that was not asked for is in no list or events", async () => {
  const notice = { id: "0-1-0", type: "question.parked", question: { status: "pending" } };
  for (const filter of [{ owner: "other" }, { contract: "ours" }]) {
    let visits = 0;
    const hall = client(4, () => events(visits++ ? notice : { question: final }), 60_000);
    for await (const { id } of hall.events(filter)) {
      assert.equal(id, notice.id);
      break;
    }
    assert.deepEqual(await listedByOne(final, filter), []);
  }
});

test("old pages bear out no result", async (t) => {
  t.mock.timers.enable({ apis: ["Date"], now: 60_000 });
  const session = new Session({
    nodes: [0, 1, 2, 3].map((i) => `http://127.0.0.1/${i}`),
    network: vectors.network,
    publicKey: vectors.public_key,
    fetch: async () => Response.json({ events: [{ seq: 9 }] }, { status: Date.now() > 60_000 ? 422 : 200 }),
  });
  const [standing, result] = [
    new Standing(session, { contract: "", owner: "" }, {}),
    session.verifier.result(final.proof),
  ];
  await standing.confirm(result, "0");
  t.mock.timers.tick(60_000);
  await assert.rejects(standing.confirm(result, "7"));
});

test("a mistyped row, or one that is refused under its first salt, fails no other", async () => {
  const results = [{ problem: { status: 409, salt: "ab".repeat(16) } }];
  const hall = client(1, (url) =>
    url.pathname.includes("contracts") ? new Response("", { status: 403 }) : Response.json({ results }),
  );
  const rows = [
    { contract: 7, key: "a" },
    { contract: "kessa", key: 1041 },
    { contract: "kessa", key: "b", statement: "We waited." },
  ];
  const errors = (await hall.askAll(rows as Row[])).map(({ error }) => error?.name);
  assert.deepEqual(errors, ["TypeError", "TypeError", "RefusedError"]);
});

test("only silence or a given signal ends a wait", async (t) => {
  let spans = 0;
  t.mock.method(Nodes.prototype, "anywhere", async (call: Call<object, unknown>) => {
    if (spans++ < 3) call.believe({ id: final.id, status: "pending" }, "");
    throw new GaveUpError(AbortSignal.abort(), undefined);
  });
  for (const [signal, waits] of [
    [undefined, 4],
    [t.signal, 1],
  ] as const) {
    spans = 0;
    await assert.rejects(client(4, () => new Response()).wait(final.id, "final", { signal }), GaveUpError);
    assert.equal(spans, waits);
  }
});
