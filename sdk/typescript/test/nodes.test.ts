import assert from "node:assert/strict";
import { test } from "node:test";
import { GaveUpError, RefusedError } from "../src/errors.js";
import { Nodes, sleep } from "../src/nodes.js";

/** Nodes that each always reply with one status. */
function scripted(statuses: number[]) {
  const asked: number[] = [];
  const urls = statuses.map((_, i) => `http://127.0.0.1/${i}`);
  const nodes = new Nodes(urls, 1000, async (url) => {
    const status = statuses[urls.indexOf(String(url))]!;
    asked.push(status);
    return new Response("{}", { status });
  });
  return { asked, call: () => nodes.anywhere({ path: "", believe: () => true }, new AbortController().signal) };
}

test("a third of the nodes cannot turn a request away", async () => {
  for (let i = 0; i < 200; i++) await scripted([422, 422, 200, 200, 200, 200, 200]).call();
});

test("a refusal takes over a third of the nodes, and troubles few more", async () => {
  const { asked, call } = scripted(Array(40).fill(409));
  await assert.rejects(call(), RefusedError);
  assert.ok(asked.length >= 14 && asked.length <= 16, `${asked.length} were asked`);
});

test("nodes that feign being busy are asked last", async () => {
  const { asked, call } = scripted([429, 429, 200, 200, 200, 200, 200]);
  for (let i = 0; i < 200; i++) await call().catch(() => {});
  asked.length = 0;
  for (let i = 0; i < 50; i++) await call();
  assert.ok(asked.every((status) => status === 200));
});

test("time that runs out between two requests is a GaveUpError too", async () => {
  const nodes = new Nodes(["http://127.0.0.1"], 1000, fetch);
  await assert.rejects(nodes.anywhere({ path: "", believe: () => true }, AbortSignal.abort()), GaveUpError);
});

test("no node is asked again before its Retry-After, and none can put off another's turn", async () => {
  const asked: string[] = [];
  const nodes = new Nodes(["http://127.0.0.1/1", "http://127.0.0.1/600"], 1000, async (url) => {
    asked.push(String(url).split("/").at(-1)!);
    return new Response("{}", { status: asked.length > 2 ? 200 : 503, headers: { "Retry-After": asked.at(-1)! } });
  });
  const began = Date.now();
  await nodes.anywhere({ path: "", believe: () => true }, new AbortController().signal);
  assert.deepEqual(asked.sort(), ["1", "1", "600"]);
  assert.ok(Date.now() - began >= 1000);
});

test("no copies are sent while all receipts are as slow", async () => {
  let sent = 0;
  const urls = Array.from({ length: 7 }, (_, i) => `http://127.0.0.1/${i}`);
  const nodes = new Nodes(urls, 10, async (_url, init) => {
    sent++;
    await sleep(Number(init?.body));
    return new Response("{}");
  });
  const ask = (body: string) =>
    nodes.anywhere(
      { path: "", body, asks: true, proves: () => false, believe: () => true },
      new AbortController().signal,
    );
  await Promise.all(Array.from({ length: 16 }, () => ask("1000")));
  const before = sent;
  await ask("200");
  assert.ok(before > 16);
  assert.equal(sent, before + 1);
});

test("busy nodes do not speak for one that has yet to reply", async () => {
  for (const status of [200, 503]) {
    let asked = 0;
    let release = () => {};
    const refusedTwice = new Promise<void>((resolve) => (release = resolve));
    const urls = [0, 1, 2, 3].map((i) => `http://127.0.0.1/${i}`);
    const nodes = new Nodes(urls, 50, async () => {
      if (++asked === 3) release();
      if (asked > 1) return new Response("{}", { status: 429 });
      await refusedTwice;
      await sleep(300, new AbortController().signal);
      return new Response("{}", { status });
    });
    const call = nodes.anywhere({ path: "", believe: () => true }, new AbortController().signal);
    if (status === 200) assert.equal(await call, true);
    else await assert.rejects(call, (error: RefusedError) => error.problem.status === 429);
  }
});

test("an appeal that meets busy nodes waits for no silent one", async () => {
  let asked = 0;
  const urls = [0, 1, 2, 3].map((i) => `http://127.0.0.1/${i}`);
  const nodes = new Nodes(urls, 50, (_, init) =>
    ++asked > 1
      ? Promise.resolve(new Response("{}", { status: 429 }))
      : new Promise((_, reject) => init!.signal!.addEventListener("abort", () => reject(new Error("silent")))),
  );
  const call = nodes.anywhere({ path: "", believe: () => true, urgent: true }, AbortSignal.timeout(15_000));
  await assert.rejects(call, RefusedError);
});
