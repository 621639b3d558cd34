// Reads one question. A result takes witnesses. One node proves an open question, unless seals have stopped.
import { hex } from "@scure/base";
import { BadProofError, GaveUpError } from "./errors.js";
import { inFull, type Call } from "./nodes.js";
import { progress, written } from "./sealed.js";
import { part, type Session } from "./session.js";
import type { CallOptions, Ended, Open, Question, Reported, Until } from "./types.js";
import { hasEnded } from "./verifier.js";

/** A node is asked to hold a wait for so many times the patience. It holds none for longer than `longestHold`. */
const [holdFactor, longestHold] = [10, 120_000];

interface Read {
  question: Question;
  reported: Reported;
}

/** Checks that reported is the question that was meant, and is proved if it claims to have ended. */
export function believed({ verifier }: Session, reported: Reported, id: string): Question {
  const question = verifier.question(reported);
  if (question.id !== id) throw new BadProofError(`the reply is about question ${question.id}`);
  return question;
}

/** Returns a question once it has got so far. Any witnesses agree on all of it, or only on its status. */
export async function read(
  session: Session,
  id: string,
  { until, onlyStatus }: { until?: Until; onlyStatus?: boolean },
  options?: CallOptions,
): Promise<Read> {
  const hold = until && Math.min(holdFactor * session.nodes.patience, longestHold);
  const { path, headers } = session.reading(
    `/v1/questions/${part(id)}` + (until ? `?wait=${until}&timeout=${hold}ms` : ""),
  );
  const [challenge, steady] = [hex.encode(crypto.getRandomValues(new Uint8Array(16))), unproved()];
  let replied = false;
  const call: Call<Reported, Read> = {
    path,
    hold,
    patient: until !== undefined,
    headers: () => ({ ...headers(), "Tallyhall-Challenge": challenge }),
    proves: (problem) => session.verifier.unknown(problem, id, challenge),
    believe(reply) {
      const reported = reply.open_proof ? session.verifier.open(reply, challenge) : reply;
      const question = believed(session, reported, id);
      if (reached(question, until)) return { question, reported: asReported(question) };
      replied = true;
      return undefined;
    },
    word({ question, reported }) {
      if (hasEnded(question)) return stands(question);
      if (reported.open_proof) return undefined;
      return onlyStatus ? question.status : steady(question);
    },
  };
  const limited = options?.signal !== undefined || session.limitsWaits;
  for (; ; replied = false) {
    try {
      return await session.nodes.anywhere(call, session.signal(options));
    } catch (error) {
      if (!(error instanceof GaveUpError) || limited || !replied) throw error; // A window for appeals may last for days.
    }
  }
}

/** The word of a node that shows a result. Its proof does not say that no recovery has since given it up. */
export const stands = ({ seq }: Ended): string => `result ${seq}`;

/** Writes a question as a node would, with nothing that one wrote beside a result's proof. */
function asReported(q: Question): Reported {
  if (!hasEnded(q)) return { ...q, paid: 0 };
  const leftOut = ["seq", "previous", ...(q.policy_version ? [] : ["policy_made_at", "cover_from"])];
  const plain = (value: unknown) =>
    value instanceof Date ? written(value.getTime()) : typeof value === "bigint" ? Number(value) : value;
  const members = Object.entries(q)
    .filter(([name, value]) => value && !leftOut.includes(name))
    .map(([name, value]) => [name, plain(value)]);
  return { award: 0, paid: 0, disputed: false, rounds: 0, ...Object.fromEntries(members) };
}

function reached(q: Question, until: Until | undefined): boolean {
  if (!until || hasEnded(q)) return true;
  if (q.status === "pending" || until === "final") return false;
  return until !== "heard" || !q.disputed;
}

/** Whatever in an open question can have a deadline for appeals. */
const windowsOf = (q: Open) => [q, q.windows?.payer, q.windows?.claimant];

/**
 * Returns the word for one read: all of an open question but how its hearing is getting on. Its deadlines drift from
 * block to block, so they need agree only to the minute. Each reply is given the earliest so far, which is safe to appeal by.
 */
function unproved(): (q: Open) => string {
  const earliest = new Map<string, Open>();
  return (q) => {
    const steady = structuredClone(q);
    for (const w of windowsOf(steady)) if (w?.appealable_until) w.appealable_until = minuteOf(w.appealable_until);
    const word = inFull(Object.entries(steady).filter(([name]) => !progress.includes(name)));
    const others = windowsOf(earliest.get(word) ?? q);
    for (const [i, w] of windowsOf(q).entries()) {
      const other = others[i]?.appealable_until;
      if (other && w?.appealable_until && Date.parse(other) < Date.parse(w.appealable_until))
        w.appealable_until = other;
    }
    earliest.set(word, q);
    return word;
  };
}

const minuteOf = (time: string) => String(Math.floor(Date.parse(time) / 60_000));
