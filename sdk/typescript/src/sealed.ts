// What sealed statements hold, and how an open question follows from them.
import { hex } from "@scure/base";
import { parseArgs, parseSealed } from "./numbers.js";
import type { Outcome, Reported, Undetermined } from "./types.js";

export type Binding = [
  template: string,
  terms: Uint8Array,
  version: number,
  madeAt: number,
  coverFrom: number,
  label?: string,
];
export type Bytes = Uint8Array | null;

export type SealedResult = [
  id: Uint8Array,
  request: Uint8Array,
  contract: string,
  final: boolean,
  reason: string,
  position: number,
  answer: Bytes,
  award: number | bigint,
  paid: number | bigint,
  rounds: number,
  record: Uint8Array,
  asked: [app: string, key: string, args: Bytes, metadata: Bytes, links: string[] | null, text: Bytes],
  bound: Binding,
  owner: string,
  askedAt: number,
  endedAt: number,
  ranges: Bytes,
  note: string,
  cause: Undetermined["cause"],
  tokens: [input: number, output: number],
];

/** The notes which say that more may be owed than was awarded. */
const unsettling = [
  "across_threshold",
  "at_least",
  "began_after_asked",
  "beginning_in_doubt",
  "incident_undated",
  "not_worked_out",
  "too_early",
];

const isSpanOfTime = (value: unknown) => typeof (value as { at_least?: unknown } | null)?.at_least === "string";

/** Returns the outcome of a final answer, from what was sealed. */
export function outcomeOf(answer: unknown, award: number | bigint, paid: number | bigint, note = ""): Outcome {
  const notes = note.split(",");
  if (!answer || Object.hasOwn(answer, "inconclusive") || notes.some((n) => unsettling.includes(n)))
    return "unresolved";
  // Rules 4 could pay short for a vague date, and seal no note of that. Later rules say when they have not.
  const mayBeShort = notes.includes("paid_difference") || (paid > 0 && Object.values(answer).some(isSpanOfTime));
  if (paid < award && mayBeShort && !notes.includes("any_beginning")) return "unresolved";
  return paid > 0 || (award > 0 && !notes.includes("outside_cover")) ? "awarded" : "denied";
}

type Opening = [height: number, ends: number, left: number];
export type Entry = [state: SealedResult, disputed: boolean, heard: number, overturns: number, [Opening, Opening]];
export type Reading = [unix: number, clock: number, passedHeight: number, passedClock: number];
export type Refusal = [request: Uint8Array, signature: Uint8Array, status: number, code: string];

/** These change too fast to be sealed, or for nodes to agree on them. */
export const progress = ["rounds", "tokens", "parked", "waits_behind"];

/** Writes an entry as a node would. Only how its hearing is getting on is taken from the node's report. */
export function entered(
  [state, disputed, heard, overturns, [payer, claimant]]: Entry,
  reading: Reading,
  reported: Reported,
): Reported {
  const [id, request, contract, , , position, answer, award, , , , asked, bound, owner, askedAt, , ranges, note] =
    state;
  const [template] = bound;
  const [app, key, args, metadata, links, text] = asked;
  const window = (opening: Opening) => ({ ...dated(deadline(opening, reading)), appeals_left: opening[2] });
  const latest = Math.max(deadline(payer, reading), deadline(claimant, reading));
  const optional = {
    ...labelOf(bound),
    links,
    metadata: parseSealed(metadata),
    statement_hash: text && hex.encode(text),
    position,
    note,
    appeals_heard: heard,
    overturns,
    appealable: latest > 0,
  };
  const pending = {
    ...Object.fromEntries(Object.entries(reported).filter(([name]) => [...progress, "open_proof"].includes(name))),
    ...Object.fromEntries(Object.entries(optional).filter(([, value]) => value)),
    ...{ id: hex.encode(id), contract, owner, template, status: "pending", app, key, args: parseArgs(contract, args) },
    ...{ request: hex.encode(request), asked_at: written(askedAt), award: Number(award), paid: 0, disputed },
  } as Reported;
  if (!answer?.length) return pending;
  const windows = { payer: window(payer), claimant: window(claimant) };
  return {
    ...pending,
    status: "accepted",
    answer: parseSealed(answer),
    ranges: parseSealed(ranges) ?? {},
    windows,
    ...dated(latest),
  };
}

/** A policy's label is its currency, and then its metadata. Either may be absent. */
export function labelOf([, , , , , label = ""]: Binding) {
  const [currency = ""] = label.split("{", 1);
  const metadata = parseSealed(new TextEncoder().encode(label.slice(currency.length)));
  return { ...(currency ? { currency } : {}), ...(metadata ? { policy_metadata: metadata } : {}) };
}

/** When a window is expected to close, in Unix milliseconds, or 0 if it is not open. */
function deadline([height, ends]: Opening, [unix, clock, passedHeight, passedClock]: Reading): number {
  const passed = height <= passedHeight && ends <= passedClock;
  return passed || height === 0 ? 0 : unix + Math.max(ends - clock, 0);
}

const dated = (until: number) => (until ? { appealable_until: written(until) } : {});

export const written = (milliseconds: number) => new Date(milliseconds).toISOString().replace(/\.?0*Z$/, "Z");
