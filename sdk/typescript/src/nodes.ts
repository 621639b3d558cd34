// How a call finds a node that will answer it truly.
import { boundOf, small } from "./bounds.js";
import { BadProofError, ForkError, GaveUpError, RefusedError } from "./errors.js";
import { parseReply } from "./numbers.js";
import type { Problem } from "./types.js";

const maxInFlight = 3; // unless witnesses are needed
/** The word of a node that has acknowledged a text, if all else in its reply is proved. */
export const kept = "kept";
const mostCopies = 13; // With a third lying, so many random nodes all do with a chance under one in a million.
const appealPatience = 1_000;
const hurry = 10; // A hurried call has so many times less patience.
export const replyLimit = 20_000; // longer than an honest node takes to give up
const reportLimit = 3_000;
const reportEvery = 60_000; // Too few nodes may have been up to excuse a fork.
const longestRest = 3_600_000; // for which a Retry-After is heeded
const grudge = 60_000; // how long a node that was shown wrong is asked last

/** A request that any node can answer. */
export interface Call<Reply, T> {
  path: string;
  method?: string;
  /** A function is called for each attempt, since a signed call is good only for a while. */
  headers?: Record<string, string> | (() => Record<string, string> | undefined);
  body?: string;
  /** How long an honest node may wait on purpose. */
  hold?: number;
  /** It waits for busy nodes. */
  patient?: boolean;
  /** A stream makes it for page after page, so a silent node must cost each little. */
  hurried?: boolean;
  /** Those that outlast the call. */
  rests?: Rests;
  /** It is a write, so once its receipt is proved no refusal counts. */
  write?: boolean;
  /** A window is running, so it must soon find a node that is honest and has room for it. */
  urgent?: boolean;
  /** It submits one question, and so shows the network's pace. */
  asks?: boolean;
  /** Whether a refusal is proved; it throws if the proof is false. Set if any one node may prove its reply. */
  proves?(problem: Problem): boolean;
  /** What over a third of the nodes must agree on, if there is something in a reply that no proof covers. */
  word?(result: NoInfer<T>): string | undefined;
  /** Throws if the reply is not to be believed, and returns undefined to ask again. */
  believe(reply: Reply, node: string): T | undefined;
}

/** How many nodes have said something, or 0 if the last had said it before, and how many must. */
export interface Count {
  given: number;
  needed: number;
  /** How many more may be asked at once, in case some are slow. */
  spare?: number;
}

/** What has no proof does not count until more nodes have said it than could be lying. */
export class Witnesses {
  readonly #reports = new Map<string, Set<string>>();
  readonly #refusals = new Map<string, Set<string>>();

  constructor(private readonly among: number) {}

  /** Counts a report. One with no word is proved, and needs no other. */
  report(word: string | undefined, node: string): Count {
    if (word === undefined) return { given: 1, needed: 1 };
    const [given, needed] = [add(this.#reports, word, node), this.beyondLiars];
    // None more are sent a text, or liars would need only to be the quickest.
    return word === kept ? { given, needed: Math.min(needed, mostCopies), spare: 0 } : { given, needed };
  }

  /** Counts a refusal. Two are enough for "busy", since asking many more would add to the load. */
  refusal({ status, code, salt }: Problem, node: string): Count {
    const needed = status === 429 ? Math.min(this.among, 2) : this.toRefuse;
    const unverified = status === 503 && code === "unverified"; // It would be so however often it was sent.
    if (!((status >= 400 && status < 500) || unverified) || status === 408) return { given: 0, needed };
    return { given: add(this.#refusals, status === 429 ? "busy" : inFull([status, code, salt]), node), needed };
  }

  has(word: string): boolean {
    return this.#reports.has(word);
  }

  forget(word: string): void {
    this.#reports.delete(word);
  }

  get reports(): number {
    return this.#reports.size;
  }

  /** Whether it is worth asking many nodes at once: some have spoken, and many must. */
  get needsMany(): boolean {
    return this.#reports.size + this.#refusals.size > 0 && this.beyondLiars > maxInFlight;
  }

  /** A refusal is of one signature, and says nothing of the next. */
  forgetRefusals(): this {
    this.#refusals.clear();
    return this;
  }

  /** A node that serves takes back its own refusal. It cannot take back another's, or liars could hide it. */
  retract(node: string): void {
    for (const nodes of this.#refusals.values()) nodes.delete(node);
  }

  /** All who have refused. */
  refusers(): string[] {
    return [...this.#refusals.values()].flatMap((nodes) => [...nodes]);
  }

  get toRefuse(): number {
    return Math.min(this.among, Math.max(2, this.beyondLiars));
  }

  get beyondLiars(): number {
    return Math.floor(this.among / 3) + 1;
  }
}

function add(said: Map<string, Set<string>>, word: string, node: string): number {
  const nodes = said.get(word) ?? new Set<string>();
  if (nodes.has(node)) return 0;
  said.set(word, nodes.add(node));
  return nodes.size;
}

export const enough = ({ given, needed }: Count) => given >= needed;

/** Has witnesses agree on the whole of a reply. */
export const inFull = (reply: unknown) =>
  JSON.stringify(reply, (_, value) => (typeof value === "bigint" ? { bigint: String(value) } : value));

export const nodeUrl = (url: string) => new URL(url).href.replace(/\/+$/, "");

/** Until when each node has asked to be left alone by one call. A node speaks only for itself, so a liar can delay nobody. */
export class Rests {
  readonly #until = new Map<string, number>();

  constructor(private readonly urls: string[]) {}

  /** Heeds a node that is busy or unsure. */
  note(node: string, { status, retry_after_s = 0 }: Problem): void {
    if (![429, 503].includes(status) || !(retry_after_s > 0)) return;
    this.#until.set(node, Date.now() + Math.max(this.left(node), Math.min(1000 * retry_after_s, longestRest)));
  }

  left(node: string): number {
    return Math.max((this.#until.get(node) ?? 0) - Date.now(), 0);
  }

  /** How long it is until any node may be asked. */
  get wait(): number {
    return this.#until.size < this.urls.length ? 0 : Math.min(...this.urls.map((url) => this.left(url)));
  }
}

/** How long a client's latest questions waited for their receipts. */
class Pace {
  #latest = new Array<number>(16).fill(0);

  note(milliseconds: number): void {
    this.#latest = [...this.#latest.slice(1), milliseconds];
  }

  /**
   * When a receipt is late even for the network as it is now. A copy sent sooner would only slow the log more.
   * It follows the quickest quarter, which a third of the nodes cannot hold back.
   */
  get overdue(): number {
    const sorted = [...this.#latest].sort((a, b) => a - b);
    return Math.min(2 * sorted[sorted.length / 4]!, replyLimit / 2);
  }
}

export class Nodes {
  readonly #pace = new Pace();
  readonly urls: string[];
  /** When each last sent a false proof, or refused what another then did. */
  readonly #doubted = new Map<string, number>();
  readonly #alarms = new WeakMap<ForkError, { raised: Promise<boolean>; again: number }>();

  constructor(
    urls: string[],
    readonly patience: number,
    readonly fetch: typeof globalThis.fetch,
    private readonly forgetFork = () => {},
  ) {
    if (urls.length === 0) throw new TypeError("name at least one node");
    this.urls = [...new Set(urls.map(nodeUrl))];
  }

  doubt(node: string): void {
    this.#doubted.set(node, Date.now());
  }

  /**
   * Once in a while, logs a fork and shows it to every node, each of which halts. It resolves to false
   * if over a third of them say that their operators have dealt with it, as they do after a recovery.
   */
  async raiseAlarm(fork: ForkError): Promise<boolean> {
    const last = this.#alarms.get(fork);
    if (last && Date.now() < last.again) return last.raised;
    const alarm = { raised: this.#report(fork), again: Infinity };
    this.#alarms.set(fork, alarm);
    if (await alarm.raised) alarm.again = Date.now() + reportEvery;
    return alarm.raised;
  }

  async #report(fork: ForkError): Promise<boolean> {
    const body = JSON.stringify(fork.evidence);
    const report = {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body,
      redirect: "error",
    } as const;
    const replies = await Promise.allSettled(
      this.urls.map((url) => this.fetch(`${url}/v1/forks`, { ...report, signal: AbortSignal.timeout(reportLimit) })),
    );
    const excusers = replies.filter((reply) => reply.status === "fulfilled" && reply.value.status === 422);
    if (excusers.length < new Witnesses(this.urls.length).toRefuse) {
      console.error(`tallyhall: ${fork.message}`, body);
      return true;
    }
    console.warn("tallyhall: a node has shown a proof from a history that the network gave up", body);
    this.forgetFork();
    return false;
  }

  /** Visits every node in a random order, the doubted last, again and again. It passes over those that rest, unless all do. */
  *tour(rests = new Rests(this.urls)): Generator<string, never> {
    for (;;) {
      const doubted = new Set(this.urls.filter((url) => Date.now() < (this.#doubted.get(url) ?? 0) + grudge));
      for (const left of [this.urls.filter((url) => !doubted.has(url)), [...doubted]]) {
        while (left.length > 0) {
          const node = left.splice(Math.floor(Math.random() * left.length), 1)[0]!;
          if (rests.left(node) === 0 || rests.wait > 0) yield node;
        }
      }
    }
  }

  /** Makes the call at one node. */
  async once<Reply, T>(node: string, call: Call<Reply, T>, signal: AbortSignal): Promise<T | undefined> {
    const { path, method, headers, body, hold = 0 } = call;
    const attempt = within(signal, hold + replyLimit);
    try {
      const response = await this.fetch(node + path, {
        method,
        headers: typeof headers === "function" ? headers() : headers,
        body,
        redirect: "error",
        signal: attempt.signal,
      });
      const text = await readBounded(response, attempt.signal, response.ok ? boundOf(method ?? "GET", path) : small);
      if (response.ok) return call.believe(parseReply(text), node);
      const problem = problemIn(text, response);
      throw new RefusedError(problem, call.proves?.(problem));
    } finally {
      attempt.end();
    }
  }

  /**
   * Makes the call at one node after another, until a reply is believed or
   * enough nodes refuse. A slow node is not abandoned, only joined by the next.
   */
  async anywhere<Reply, T>(
    call: Call<Reply, T>,
    signal: AbortSignal,
    witnesses = new Witnesses(this.urls.length),
  ): Promise<T> {
    if (signal.aborted) throw new GaveUpError(signal, undefined);
    const life = within(signal);
    const { rests = new Rests(this.urls), hold = Infinity } = call;
    const tour = this.tour(rests);
    let timer: ReturnType<typeof setTimeout> | undefined;
    let inFlight = 0;
    let heard = 0; // the most witnesses that any word has had; so many more may be in flight
    let hasty = 0; // attempts in a row that came back at once, and in vain
    let last: unknown;
    let busy: RefusedError | undefined; // It stands once all who were asked have replied, since one of them may take the request.
    const urgent = () => call.urgent === true && witnesses.reports === 0;

    try {
      return await new Promise<T>((resolve, reject) => {
        const nextIn = (delay: number, wanted = 1) => {
          clearTimeout(timer);
          if (!life.signal.aborted) timer = setTimeout(() => ask(wanted), delay);
        };
        const ask = (wanted: number) => {
          if (busy && witnesses.reports === 0) return inFlight === 0 ? reject(busy) : undefined;
          if (rests.wait > 0) return nextIn(rests.wait, wanted);
          const { patience, doublings, width } = this.#hedging(call, urgent());
          nextIn(patience << Math.min(inFlight, doublings));
          for (; wanted > 0 && inFlight < width + heard; wanted--) attempt(tour.next().value).catch(reject);
        };
        const attempt = async (node: string) => {
          const began = Date.now();
          let count: Count | undefined;
          let unprovable = false;
          inFlight++;
          try {
            const result = await this.once(node, call, life.signal);
            if (call.asks) this.#pace.note(Date.now() - began);
            if (result !== undefined) {
              unprovable = !call.proves;
              count = witnesses.report(call.word?.(result), node);
              if (enough(count)) {
                for (const other of witnesses.refusers()) if (other !== node) this.doubt(other);
                return resolve(result);
              }
            }
          } catch (error) {
            if (error instanceof ForkError && (await this.raiseAlarm(error))) return reject(error);
            if (error instanceof BadProofError) this.doubt(node);
            if (error instanceof RefusedError && !urgent()) rests.note(node, error.problem);
            if (error instanceof RefusedError && counts(error)) {
              count = witnesses.refusal(error.problem, node);
              if (enough(count) && error.problem.status === 429 && !urgent()) busy = error;
              else if (error.proved || enough(count)) return reject(error);
            }
            last = error;
          }
          inFlight--;
          if (count?.given) return gather(count, unprovable);
          if (inFlight > 0 && Date.now() - began >= hold) return; // Its hold has run out, and another's has not.
          hasty = Date.now() - began > this.patience / 2 ? 0 : hasty + 1;
          nextIn(backoff(hasty));
        };
        // Two nodes make a 429, and among many witnesses two liars would nearly always be met.
        const counts = ({ problem }: RefusedError) =>
          problem.status === 429 ? !call.patient && witnesses.reports === 0 : !call.write || witnesses.reports === 0;
        // As many more are asked as have spoken, so one liar costs a call one request.
        const gather = ({ given, needed, spare = maxInFlight - 1 }: Count, unprovable: boolean) => {
          // Some must be asked whatever a liar does.
          const more = unprovable || spare === 0 ? needed : given;
          [hasty, heard] = [0, Math.max(heard, more)];
          const missing = needed - given;
          if (inFlight >= missing + spare)
            nextIn(this.#hedging(call, urgent()).patience, missing); // Some may be silent.
          else nextIn(0, Math.max(1, Math.min(more, missing - inFlight)));
        };
        life.signal.addEventListener("abort", () => reject(new GaveUpError(signal, last)));
        ask(1);
      });
    } finally {
      life.end();
      clearTimeout(timer);
    }
  }

  /** How long to wait before another node is asked too, how often that doubles, and how many may be waited on. */
  #hedging<Reply, T>(call: Call<Reply, T>, urgent: boolean): { patience: number; doublings: number; width: number } {
    if (urgent) return { patience: Math.min(this.patience, appealPatience), doublings: 0, width: mostCopies };
    if (call.hurried) return { patience: this.patience / hurry, doublings: 2, width: maxInFlight };
    // A liar's hold looks like any other.
    if (call.hold) return { patience: this.patience, doublings: 2, width: mostCopies };
    // When several nodes are slow it is the network, and each copy of a request slows it more.
    return {
      patience: Math.max(this.patience, call.proves ? this.#pace.overdue : 0),
      doublings: 2,
      width: maxInFlight,
    };
  }
}

/** A signal that aborts with its parent, after a time, or at `end`, which also lets go of the parent. */
export function within(parent: AbortSignal | undefined, limit?: number): { signal: AbortSignal; end(): void } {
  const controller = new AbortController();
  const timer = limit === undefined ? undefined : setTimeout(() => end(), limit);
  const end = () => {
    clearTimeout(timer);
    parent?.removeEventListener("abort", end);
    controller.abort(parent?.reason);
  };
  parent?.addEventListener("abort", end);
  if (parent?.aborted) end();
  return { signal: controller.signal, end };
}

/** Keeps a client from spinning while every node fails at once. */
export function backoff(failures: number): number {
  return failures < 3 ? 0 : 15 * 2 ** Math.min(failures - 3, 5) * (1 + Math.random());
}

export async function sleep(milliseconds: number, signal?: AbortSignal): Promise<void> {
  const nap = within(signal, milliseconds).signal;
  if (!nap.aborted) await new Promise((resolve) => nap.addEventListener("abort", resolve));
}

/**
 * The text of a reply, piece by piece, until the signal aborts and hangs up. That cannot be left to `fetch`: Node's,
 * with `redirect: "error"`, forgets its signal at the first garbage collection after the headers have come.
 */
export async function* pieces(response: Response, signal: AbortSignal): AsyncGenerator<string> {
  const reader = response.body?.getReader();
  if (!reader) return;
  const hangUp = () => void reader.cancel().catch(() => {}); // It may have failed already.
  const decoder = new TextDecoder();
  signal.addEventListener("abort", hangUp);
  try {
    for (let done = false; !done;) {
      signal.throwIfAborted();
      const piece = await reader.read();
      signal.throwIfAborted(); // A reply that was cut short must not pass for a whole one.
      done = piece.done;
      yield decoder.decode(piece.value, { stream: !done });
    }
  } finally {
    signal.removeEventListener("abort", hangUp);
    hangUp();
  }
}

export async function readBounded(response: Response, signal: AbortSignal, most = small): Promise<string> {
  let text = "";
  for await (const piece of pieces(response, signal)) {
    if ((text += piece).length > most.size) throw new Error("the reply is too long");
  }
  if (valuesIn(text, most.values) > most.values) throw new Error("the reply has too many values");
  return text;
}

/** Counts the values in JSON before it is parsed, since two bytes of it can take dozens of memory. */
function valuesIn(json: string, most: number): number {
  let [values, inString] = [0, false];
  for (let at = 0; at < json.length && values <= most; at++) {
    const c = json[at];
    if (c === "\\") at++;
    else if (c === '"') inString = !inString;
    else if (!inString && (c === "[" || c === "{" || c === ",")) values++;
  }
  return values;
}

export function problemIn(text: string, { status, statusText, headers }: Response): Problem {
  const after = headers.get("Retry-After") ?? "";
  const seconds = /^\d+$/.test(after) ? Number(after) : Math.ceil((Date.parse(after) - Date.now()) / 1000);
  const told = seconds > 0 ? { status, retry_after_s: seconds } : { status };
  let said: object;
  try {
    said = JSON.parse(text);
  } catch {
    said = {}; // A proxy may answer in HTML.
  }
  return wellTyped({ title: statusText, code: "", ...said, ...told });
}

/** Throws unless the members that the client acts on have their types, so that nothing need fail later. */
export function wellTyped(problem: Problem): Problem {
  const { status, retry_after_s = 0, title = "", code = "", detail = "", salt = "" } = problem;
  const numbers = [status, retry_after_s].every((member) => typeof member === "number");
  if (numbers && [title, code, detail, salt].every((member) => typeof member === "string")) return problem;
  throw new Error("the node's problem is malformed");
}
