import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Tallyhall } from "../src/client.js";
import { RefusedError } from "../src/errors.js";
import { knownBug } from "./known.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../docs/vectors.json", import.meta.url), "utf8"));
const [undetermined, final] = vectors.results.map((result: { question: unknown }) => result.question);

function client(nodes: number, reply: (url: URL) => Response | Promise<Response>) {
  return new Tallyhall({
    nodes: Array.from({ length: nodes }, (_, i) => `http://127.0.0.1/${i}`),
    network: vectors.network,
    publicKey: vectors.public_key,
    token: vectors.tokens[0].token,
    patience: 20,
    fetch: async (url) => reply(new URL(String(url))),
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
    for await (const q of hall.stream({ signal: AbortSignal.timeout(2000) })) {
      if (got.push(`${q.seq} ${q.status}`) && q.seq === 9) break;
    }
  } catch {
    got.push("and then nothing");
  }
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

knownBug("D9", "13 liars of 40 cannot end the wait for an acknowledged question", async () => {
  let asked = 0;
  const hall = client(40, async (url) => {
    if (Number(url.pathname.split("/")[1]) < 13) return Response.json({ code: "invalid" }, { status: 422 });
    await new Promise((resolve) => setTimeout(resolve, 20));
    return Response.json(++asked > 80 ? final : { id: final.id, status: "pending" });
  });
  await assert.doesNotReject(hall.wait(final.id, "final"), RefusedError);
});
