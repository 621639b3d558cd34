// A status must not go backward beside a receipt or in a list either. Witnesses for
// each would cost too much, so these are the ways in which most can do without.
import { BadProofError, RefusedError } from "./errors.js";
import { enough, inFull, kept, Witnesses } from "./nodes.js";
import { stands } from "./reading.js";
import type { Session } from "./session.js";
import type { Request } from "./signing.js";
import type { Acknowledged, CallOptions, Reported } from "./types.js";
import { hasEnded } from "./verifier.js";

const rereads = 128; // of a page's questions, at once
const maxPage = 1000; // questions; no honest node lists more
const unreadable = ["not_found", "forbidden", "unauthenticated"];

const onlyIfAccepted =
  "position answer ranges note waits_behind appealable appealable_until windows appeals_heard overturns".split(" ");

/** A question that came beside a receipt, as it may be shown, and what witnesses must agree on. */
export interface Beside {
  question: Acknowledged;
  word: string | undefined;
}

/**
 * A receipt for the signature that expires at `until` shows how its question stood during this very call.
 * None proves that a text is kept. But among enough nodes one is honest, and has been to the keepers.
 */
export function beside({ verifier }: Session, question: Acknowledged, request: Request, until: number): Beside {
  const sealed = verifier.statusIn(question.receipt, until);
  if (question.status === "accepted" && sealed === "pending") {
    const rest = Object.entries(question).filter(([name]) => !onlyIfAccepted.includes(name));
    question = { ...Object.fromEntries(rest), status: "pending", award: 0, disputed: false } as Acknowledged;
  }
  if (hasEnded(question)) return { question, word: stands(question) };
  if (question.status !== sealed) return { question, word: question.status };
  return { question, word: request.text_hash ? kept : undefined };
}

interface Page {
  questions: Reported[];
  next?: string;
}

/**
 * Reads a page of questions. Honest nodes list them at different heights, so no two pages
 * need be alike. Each status that over a third of them do not bear out is read by itself.
 *
 * The first page is the one that is shown, since liars could always arrange to be last.
 */
export async function witnessedPage(
  session: Session,
  path: string,
  reread: (id: string) => Promise<Reported[]>,
  options?: CallOptions,
): Promise<Page> {
  const [listed, borneOut] = [new Witnesses(session.nodes.urls.length), new Set<string>()];
  const word = (q: Reported) =>
    inFull([q.id, q.contract, q.owner, q.app, q.key, q.status, q.record_digest, q.outcome, q.paid]);
  let first: Page | undefined;
  const believe = (page: Page, node: string) => {
    const questions = page.questions ?? [];
    // Honest nodes could never bear out an id that is misspelt.
    if (
      questions.length > maxPage ||
      !questions.every(({ id }) => typeof id === "string" && /^[0-9a-f]{32}$/.test(id))
    ) {
      throw new BadProofError("it is no page of questions");
    }
    for (const q of questions) if (enough(listed.report(word(q), node))) borneOut.add(word(q));
    return (first ??= { ...page, questions });
  };
  const call = { ...session.reading(path), believe, word: () => "answered" };
  const page = await session.nodes.anywhere(call, session.signal(options));

  const confirm = async (q: Reported) => {
    try {
      return borneOut.has(word(q)) ? [q] : await reread(q.id);
    } catch (error) {
      if (error instanceof RefusedError && unreadable.includes(error.code)) return []; // A liar listed it.
      throw error;
    }
  };
  const questions: Reported[] = [];
  for (let i = 0; i < page.questions.length; i += rereads) {
    questions.push(...(await Promise.all(page.questions.slice(i, i + rereads).map(confirm))).flat());
  }
  return { ...page, questions };
}
