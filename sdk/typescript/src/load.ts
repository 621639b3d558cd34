// How a book of policies is cut into requests, and its refusals are put together again.
import { RefusedError, type Load } from "./errors.js";
import { bytes, json, runsOf } from "./session.js";
import type { Policy, Problem } from "./types.js";

const maxPoliciesBytes = 256 << 10;
export const lotsAtOnce = 32;

/** The policies of one request, which is taken whole or not at all. */
export interface Lot {
  /** The index of its first, among all. */
  first: number;
  ids: string[];
  array: string;
  body: string;
}

export function* lotsOf(policies: Policy[]): Generator<Lot> {
  let first = 0;
  for (const run of runsOf(
    policies.map((policy) => json(policy)),
    bytes,
    maxPoliciesBytes,
  )) {
    const [array, ids] = [`[${run.join()}]`, policies.slice(first, first + run.length).map(({ id }) => id)];
    yield { first, ids, array, body: `{"contracts":${array}}` };
    first += run.length;
  }
}

/** Sends a lot of a book, or else its halves, if the nodes say that it is too much for one request. */
export async function inParts(book: Policy[], lot: Lot, send: (lot: Lot) => Promise<void>): Promise<void> {
  try {
    await send(lot);
  } catch (error) {
    const tooMany =
      error instanceof RefusedError && error.code === "invalid" && error.problem.detail?.startsWith("contracts: ");
    if (!tooMany || lot.ids.length === 1) throw error;
    const [middle, end] = [lot.first + (lot.ids.length >> 1), lot.first + lot.ids.length];
    for (const [first, past] of [
      [lot.first, middle],
      [middle, end],
    ] as const) {
      for (const half of lotsOf(book.slice(first, past))) await inParts(book, { ...half, first }, send);
    }
  }
}

/** Refuses the policies that have the id of another. No node sees them all. */
export function clashes(policies: Policy[]): Load["refused"] {
  const [first, refused] = [new Map<string, Policy>(), new Map<number, RefusedError>()];
  for (const [i, policy] of policies.entries()) {
    const earlier = first.get(policy.id);
    if (!earlier) first.set(policy.id, policy);
    else if (json(earlier) !== json(policy)) {
      const detail = `contracts[${i}].id: an earlier one is named ${json(policy.id)} too; choose a new id`;
      refused.set(i, new RefusedError({ status: 409, title: "Conflict", code: "conflict", detail }));
    }
  }
  return refused;
}

/** Has a refusal count the caller's policies, and not the request's. */
export function placed(problem: Problem, first: number): RefusedError {
  const text = json(problem).replace(/(?<=:"contracts\[)\d+/g, (index) => String(first + Number(index)));
  return new RefusedError(JSON.parse(text));
}

export function withLoad(error: Error, load: Load): Error {
  const doubt = load.inDoubt.length > 0 ? `, and ${load.inDoubt.length} more may have been` : "";
  const cause = load.refused.size > 0 ? `, since ${load.refused.size} would be refused` : "";
  error.message += ` (${load.made.length} policies were made${doubt}${cause})`;
  return Object.assign(error, { load });
}
