import { createParser, type EventSourceMessage } from "eventsource-parser";
import { BadProofError, ForkError, RefusedError } from "./errors.js";
import { backoff, pieces, problemIn, readBounded, enough, Rests, sleep, within, Witnesses } from "./nodes.js";
import { parseReply } from "./numbers.js";
import { inScope } from "./scope.js";
import type { Session } from "./session.js";
import { Standing } from "./standing.js";
import type { CallOptions, Event } from "./types.js";
import { hasEnded } from "./verifier.js";

const maxEvent = 256 << 10;
const noticesInTurn = 10_000; // that are taken from one node, before another must bear them out
const maxNotices = 100_000; // that are remembered until then
/** The results after a recovery, and no others, are numbered from above this. */
export const recoveredSeqs = 1e14;
const eventId = /^\d{1,18}(-\d{1,18}-\d{1,9})?$/;

interface FollowOptions extends CallOptions {
  /** Hears why the stream left a node. */
  onFailure?(error: unknown, node: string): void;
}

export interface StreamOptions extends FollowOptions {
  /** The `seq` of the last result that you have. */
  after?: number;
}

export interface EventOptions extends FollowOptions {
  /** The `id` of the last event that you have, or "now". */
  after?: string;
  types?: Event["type"][];
  contract?: string;
  owner?: string;
}

/** Yields events of any type. Results must come in order. */
export async function* events(session: Session, options: EventOptions): AsyncGenerator<Event> {
  const { types = [] } = options;
  const after = options.after === "now" ? await present(session, options) : (options.after ?? "0");
  let last = placeOf(after)[0]!;
  const stepBack = (refused: string) => {
    if (!refused.includes("-")) last = 0;
    return String(last);
  };
  const earlier = options.after === "now" ? stepBack : undefined;
  let untold: string | undefined;
  const check = ({ question: q, missed_after }: Event) => {
    // Not from where the node says, or a liar could have results repeated or skipped.
    if (missed_after) untold ??= String(last);
    if (!hasEnded(q)) return;
    if (q.seq <= last) throw new BadProofError(`result ${q.seq} does not follow ${last}`);
    last = q.seq;
  };
  // Results are fetched even if they are not wanted, since they move the cursor at once.
  const fetched: Event["type"][] = types.length > 0 ? [...types, "question.final", "question.undetermined"] : [];
  for await (const event of follow(session, { ...options, after, types: fetched, scans: true }, check, earlier)) {
    if (types.length > 0 && !types.includes(event.type)) continue;
    yield untold ? { ...event, missed_after: untold } : event;
    untold = undefined;
  }
}

/** A false id must not move a cursor, or it would blind the client at every node. */
class Cursor {
  /** The events since `after`, which each node sends again. */
  #notices: Witnesses;
  /** Each node's first few of those, which no junk from the others can crowd out. */
  readonly #firsts = new Map<string, string[]>();
  /** How far past `after` each node says that it has looked, which only that node is told. */
  readonly scanned = new Map<string, string>();

  constructor(
    public after: string,
    private readonly among: number,
  ) {
    this.#notices = new Witnesses(among);
  }

  /** Moves on if an event is proved, or has enough witnesses. Returns whether it is new. */
  advance({ id, type, question }: Event, node: string): boolean {
    if (hasEnded(question)) this.#firsts.clear();
    if (hasEnded(question) || this.#notices.reports === maxNotices) {
      this.#notices = new Witnesses(this.among);
      for (const [sender, names] of this.#firsts) for (const name of names) this.#notices.report(name, sender);
    }
    const firsts = this.#firsts.get(node) ?? [];
    const name = `${id} ${type} ${question.id}`.slice(0, 128);
    const isNew = !this.#notices.has(name);
    if (enough(this.#notices.report(hasEnded(question) ? undefined : name, node))) {
      this.after = id;
      this.#notices.forget(name);
      this.scanned.clear();
      this.#firsts.clear();
    } else if (firsts.length < maxNotices / 2 / this.among) {
      firsts.push(name);
      this.#firsts.set(node, firsts);
    }
    return isNew;
  }
}

/** The earliest place that over a third of the nodes give for "now". A liar can make it early, but not late. */
async function present(session: Session, options: CallOptions): Promise<string> {
  const places: string[] = [];
  const believe = ({ next }: { next: string }) => {
    if (typeof next !== "string" || !eventId.test(next)) throw new BadProofError("that is no event's id");
    return places.push(next);
  };
  const call = { ...session.reading("/v1/events/page?after=now"), believe, word: () => "answered", patient: true };
  await session.nodes.anywhere(call, session.signal(options));
  const order = (a: number[], b: number[]) => a.map((n, i) => n - b[i]!).find((difference) => difference !== 0) ?? 0;
  return places.sort((a, b) => order(placeOf(a), placeOf(b)))[0]!;
}

/** The three numbers by which ids are ordered. The first is the last result's seq. */
function placeOf(id: string): number[] {
  return [...id.split("-"), 0, 0].slice(0, 3).map(Number);
}

/**
 * Follows events from one node after another. If check throws, the node is left. It begins earlier, if it may, when the
 * nodes find its start invalid. A liar may have chosen that for "now", in a block or at a result that a recovery gave up.
 *
 * With scans, each node goes on from where it says that it had looked, since the next event may be more than a turn away.
 * A stream takes no node's word, and the nodes find its results by an index.
 */
export async function* follow(
  session: Session,
  options: EventOptions & { scans?: boolean },
  check: (event: Event, node: string) => void,
  earlier?: (refused: string) => string,
): AsyncGenerator<Event> {
  const { nodes, verifier, signer } = session;
  let start = options.after ?? "0";
  const cursor = new Cursor(start, nodes.urls.length);
  const { types = [], contract = "", owner = "" } = options;
  let witnesses = new Witnesses(nodes.urls.length);
  const standing = new Standing(session, { contract, owner }, options);
  let failures = 0;
  const rests = new Rests(nodes.urls);
  for (const node of nodes.tour(rests)) {
    options.signal?.throwIfAborted();
    // Nothing makes a turn longer, since a node that withholds results can let them out one by one.
    const visit = within(options.signal, 3 * nodes.patience);
    try {
      const after = cursor.scanned.get(node) ?? cursor.after;
      const target = `/v1/events?${new URLSearchParams({ after, types: types.join(), contract, owner })}`;
      const headers = signer?.call("GET", target);
      const response = await nodes.fetch(node + target, { headers, redirect: "error", signal: visit.signal });
      if (!response.ok) throw new RefusedError(problemIn(await readBounded(response, visit.signal), response));
      witnesses.retract(node);
      let notices = 0;
      for await (const { id = "", data } of messagesIn(response, visit.signal)) {
        if (!data) {
          if (options.scans && eventId.test(id)) cursor.scanned.set(node, id);
          continue;
        }
        const event = verifier.event(parseReply(data));
        if (hasEnded(event.question) && !inScope(session, { contract, owner }, event.question))
          throw new BadProofError(`result ${event.id} is not among those that were asked for`);
        if (hasEnded(event.question)) await standing.confirm(event.question, cursor.after);
        check(event, node);
        failures = 0;
        if (cursor.advance(event, node)) yield event;
        if (!hasEnded(event.question) && ++notices === noticesInTurn) break;
      }
    } catch (error) {
      if (error instanceof ForkError && (await nodes.raiseAlarm(error))) throw error;
      if (error instanceof RefusedError && error.problem.status === 422 && cursor.scanned.has(node)) {
        cursor.scanned.delete(node); // A recovery may have given up that place, and none of the reader's.
      } else if (
        error instanceof RefusedError &&
        error.problem.status !== 429 &&
        enough(witnesses.refusal(error.problem, node))
      ) {
        if (error.problem.status !== 422 || cursor.after !== start || start === "0" || !earlier) throw error;
        cursor.after = start = earlier(start);
        witnesses = new Witnesses(nodes.urls.length);
      }
      if (error instanceof RefusedError) rests.note(node, error.problem);
      if (error instanceof BadProofError) nodes.doubt(node);
      if (!visit.signal.aborted) options.onFailure?.(error, node);
    } finally {
      visit.end();
    }
    await sleep(Math.max(backoff(++failures), rests.wait), options.signal);
  }
}

/** Yields an id that stands alone too, with no data. The parser passes over those. */
async function* messagesIn(response: Response, signal: AbortSignal): AsyncGenerator<EventSourceMessage> {
  const messages: EventSourceMessage[] = [];
  const parser = createParser({ onEvent: (message) => messages.push(message) });
  let unparsed = "";
  for await (const piece of pieces(response, signal)) {
    for (const line of piece.split(/(?<=\n)/)) {
      parser.feed(line);
      unparsed += line;
      const id = unparsed.length < 64 ? /^\s*id: (\S+)\r?\n\r?\n$/.exec(unparsed)?.[1] : undefined;
      if (id) messages.push({ id, data: "" });
      if (messages.length > 0) unparsed = "";
      if (unparsed.length > maxEvent) throw new Error("an event is too long");
      yield* messages.splice(0);
    }
  }
}
