// How a call finds a node that will answer it truly.
import { BadProofError, ForkError, GaveUpError, RefusedError } from "./errors.js";
import type { Problem } from "./types.js";

const maxInFlight = 3;
const replyLimit = 20_000; // longer than an honest node takes to give up
const reportLimit = 3_000;
const maxReply = 64 << 20;
const maxWitnesses = 8; // to one refusal; where a third lie, that many in a row come once in 6,500 calls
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
  /** It was acknowledged, so "not found" needs more nodes than could lie, however many. */
  exists?: boolean;
  /** Throws if the reply is not to be believed, and returns undefined to ask again. */
  believe(reply: Reply, node: string): T | undefined;
}

/** No refusal can be proved, so none counts until more nodes have given it than could be lying. */
export class Refusals {
  readonly #nodes = new Map<number, Set<string>>();

  constructor(
    private readonly among: number,
    private readonly exists = false,
  ) {}

  settled({ status }: Problem, node: string): boolean {
    if (status < 400 || status >= 500 || status === 408) return false;
    const nodes = (this.#nodes.get(status) ?? new Set<string>()).add(node);
    this.#nodes.set(status, nodes);
    return nodes.size >= Math.min(this.among, Math.max(2, this.#needed(status)));
  }

  /** All who have refused. */
  nodes(): string[] {
    return [...this.#nodes.values()].flatMap((nodes) => [...nodes]);
  }

  /** Two are enough for "busy", since asking many more would add to the load. */
  #needed(status: number): number {
    const beyondLiars = Math.floor(this.among / 3) + 1;
    if (status === 429) return 2;
    return status === 404 && this.exists ? beyondLiars : Math.min(beyondLiars, maxWitnesses);
  }
}

export class Nodes {
  readonly urls: string[];
  /** When each last sent a false proof, or refused what another then did. */
  readonly #doubted = new Map<string, number>();
  #alarm: Promise<unknown> | undefined;

  constructor(
    urls: string[],
    readonly patience: number,
    readonly fetch: typeof globalThis.fetch,
  ) {
    if (urls.length === 0) throw new TypeError("name at least one node");
    this.urls = urls.map((url) => new URL(url).href.replace(/\/+$/, ""));
  }

  doubt(node: string): void {
    this.#doubted.set(node, Date.now());
  }

  /** The first time, logs a fork and shows it to every node, each of which halts. */
  async raiseAlarm(fork: ForkError): Promise<ForkError> {
    const body = JSON.stringify(fork.evidence);
    if (!this.#alarm) console.error(`tallyhall: ${fork.message}`, body);
    const report = { method: "POST", headers: { "Content-Type": "application/json" }, body };
    this.#alarm ??= Promise.allSettled(
      this.urls.map((url) => this.fetch(`${url}/v1/forks`, { ...report, signal: AbortSignal.timeout(reportLimit) })),
    );
    await this.#alarm;
    return fork;
  }

  /** Visits every node in a random order, the doubted last, again and again. */
  *tour(): Generator<string, never> {
    for (;;) {
      const doubted = new Set(this.urls.filter((url) => Date.now() < (this.#doubted.get(url) ?? 0) + grudge));
      for (const left of [this.urls.filter((url) => !doubted.has(url)), [...doubted]]) {
        while (left.length > 0) yield* left.splice(Math.floor(Math.random() * left.length), 1);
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
      const text = await readBounded(response);
      if (!response.ok) throw new RefusedError(problemIn(text, response));
      return call.believe(JSON.parse(text), node);
    } finally {
      attempt.end();
    }
  }

  /**
   * Makes the call at one node after another, until a reply is believed or
   * enough nodes refuse. A slow node is not abandoned, only joined by the next.
   */
  async anywhere<Reply, T>(call: Call<Reply, T>, signal: AbortSignal): Promise<T> {
    if (signal.aborted) throw new GaveUpError(signal, undefined);
    const life = within(signal);
    const tour = this.tour();
    const refusals = new Refusals(this.urls.length, call.exists);
    let timer: ReturnType<typeof setTimeout> | undefined;
    let inFlight = 0;
    let hasty = 0; // attempts in a row that came back at once, and in vain
    let last: unknown;

    try {
      return await new Promise<T>((resolve, reject) => {
        const nextIn = (delay: number) => {
          clearTimeout(timer);
          if (!life.signal.aborted) timer = setTimeout(attempt, delay);
        };
        const attempt = async () => {
          // When several nodes are slow it is the network, and each copy of a request slows it more.
          nextIn((this.patience << Math.min(inFlight, 2)) + (call.hold ?? 0) / 10);
          if (inFlight === maxInFlight) return;
          const node = tour.next().value;
          const began = Date.now();
          inFlight++;
          try {
            const result = await this.once(node, call, life.signal);
            if (result !== undefined) {
              for (const other of refusals.nodes()) if (other !== node) this.doubt(other);
              return resolve(result);
            }
          } catch (error) {
            if (error instanceof ForkError) return reject(await this.raiseAlarm(error));
            if (error instanceof BadProofError) this.doubt(node);
            if (error instanceof RefusedError && refusals.settled(error.problem, node)) return reject(error);
            last = error;
          }
          inFlight--;
          hasty = Date.now() - began > this.patience / 2 ? 0 : hasty + 1;
          nextIn(backoff(hasty));
        };
        life.signal.addEventListener("abort", () => reject(new GaveUpError(signal, last)));
        void attempt();
      });
    } finally {
      life.end();
      clearTimeout(timer);
    }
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

export function sleep(milliseconds: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/** The text of a reply, piece by piece. */
export async function* pieces(response: Response): AsyncGenerator<string> {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  for (let piece = await reader?.read(); piece && !piece.done; piece = await reader?.read()) yield piece.value;
}

export async function readBounded(response: Response): Promise<string> {
  let text = "";
  for await (const piece of pieces(response)) {
    if ((text += piece).length > maxReply) throw new Error("the reply is too long");
  }
  return text;
}

export function problemIn(text: string, { status, statusText }: Response): Problem {
  try {
    return { title: statusText, code: "", ...JSON.parse(text), status };
  } catch {
    return { title: statusText, code: "", status }; // A proxy may answer in HTML.
  }
}
