// The features through the TypeScript SDK. It prints how many things a feature handled, and the seconds that it took.
import { readFileSync } from "node:fs";
import { Tallyhall } from "../../sdk/typescript/dist/src/index.js";

const hall = Tallyhall.fromDev();
const template = "port_closure";
const load = (name) => JSON.parse(readFileSync(`${name}.json`, "utf8"));
const unresolved = () => readFileSync("unresolved", "utf8");
const oneOff = { key: "one-off", question: "Was Kessa closed?", sources: ["http://coast-herald.example/port/kessa/latest"], answer: "bool" };
const amendment = { filter: { template, prefix: "P/" }, amend: { params: { threshold_hours: 36 } } };

async function count(things, most = Infinity) {
  let n = 0;
  for await (const _ of things) if (++n === most) break;
  return n;
}

const feature = {
  "one-off": async () => (await hall.decideOneOff(oneOff)).outcome === "awarded",
  check: async (policies = load("policies")) => policies.length - (await hall.checkPolicies(template, policies)).size,
  import: (policies = load("policies")) => hall.create(template, policies).then(() => policies.length),
  policies: () => count(hall.contracts({ prefix: "P/" })),
  amend: async () => (await hall.changeAll(amendment)).changed.length,
  claim: async () => (await hall.decide({ contract: "P/0", key: "claim" })).paid > 0,
  batch: async () => (await hall.askAll(load("claims"))).filter((row) => row.question).length,
  stream: () => count(hall.stream(), load("claims").length + 2),
  questions: () => count(hall.questions()),
  totals: async () => (await hall.totals()).count,
  verify: () => hall.verifier.question(load("result")).status === "final",
  "to-retry": () => count(hall.questions({ to_retry: true })),
  "to-rule": () => count(hall.questions({ to_rule: true })),
  retry: async () => Boolean(await hall.retry(unresolved())),
  rule: async () => Boolean(await hall.adjust(unresolved(), { closed: true, began: "2025-06-01", hours: 53 })),
  timesheet: async () => (await hall.timesheet()).validators.length,
}[process.argv[2]];

if (!feature) process.exit(64);
const began = performance.now();
console.log(`${Number(await feature())} ${(performance.now() - began) / 1000}`);
process.exit(0);
