// How requests are signed and sent, whatever they are about.
import { GaveUpError, RefusedError } from "./errors.js";
import { inFull, Nodes, nodeUrl, replyLimit, within, Witnesses } from "./nodes.js";
import { expiryPast, signatureUse, Signer, type Request } from "./signing.js";
import type { CallOptions, Problem, Receipt } from "./types.js";
import { Verifier } from "./verifier.js";

export interface Config {
  /** Base URLs. Give four or more: with one or two, what has no proof is a single node's word. */
  nodes: string[];
  /** The network's id and public key, in hexadecimal, from its founders. */
  network: string;
  publicKey: string;
  /** Writes and private reads need a `token`, or else `app` and its `key` (64 hexadecimal digits). Neither is ever sent. */
  app?: string;
  key?: string;
  token?: string;
  /** The number of the validator at each URL where there is to be a webhook, from its operator or the founders. */
  validators?: Record<string, number>;
  /** Milliseconds with one node before another is asked too; 3,000 by default. */
  patience?: number;
  /**
   * Milliseconds for a call that has no signal. Streams have no limit.
   * Without it that is two minutes, and a wait for a question goes on while nodes reply.
   */
  timeout?: number;
  fetch?: typeof fetch;
}

/** A request before it is the application's. */
export type Draft = Omit<Request, "app">;

/** Where and how a write is sent. */
export interface Envelope {
  path: string;
  body?: string;
  method?: string;
}

export class Session {
  readonly verifier: Verifier;
  readonly nodes: Nodes;
  readonly signer?: Signer;
  readonly limitsWaits: boolean;
  readonly #timeout: number;
  readonly #validators: Map<string, number>;
  /** The last change of each node's webhooks. */
  readonly #changes = new Map<string, Promise<unknown>>();

  constructor(config: Config) {
    const { network, key, app, token } = config;
    if (key && !app) throw new TypeError("a key needs the name of its application");
    this.verifier = new Verifier(network, config.publicKey);
    this.nodes = new Nodes(
      config.nodes,
      config.patience ?? 3000,
      config.fetch ?? ((url, init) => fetch(url, init)),
      () => this.verifier.forget(),
    );
    this.signer = key ? new Signer(network, key, app) : token ? Signer.ofToken(network, token) : undefined;
    if (app && this.signer && this.signer.app !== app) throw new TypeError(`the token is not ${app}'s`);
    this.limitsWaits = config.timeout !== undefined;
    this.#timeout = config.timeout ?? 120_000;
    this.#validators = new Map(Object.entries(config.validators ?? {}).map(([url, n]) => [nodeUrl(url), n]));
  }

  /** The signer, for what cannot be done without one. */
  get author(): Signer {
    if (!this.signer) throw new TypeError("this needs an application's key or a token");
    return this.signer;
  }

  signal(options?: CallOptions): AbortSignal {
    return options?.signal ?? AbortSignal.timeout(this.#timeout);
  }

  /** The part of a call that reads with the application's credentials, if there are any. */
  reading(path: string) {
    return { path, headers: () => this.signer?.call("GET", path) };
  }

  read<T>(path: string, options?: CallOptions): Promise<T> {
    return this.nodes.anywhere({ ...this.reading(path), believe: (reply: T) => reply }, this.signal(options));
  }

  /** Reads what over a third of the nodes report alike. */
  readAgreed<T>(path: string, options?: CallOptions, word: (reply: T) => string | undefined = inFull): Promise<T> {
    return this.nodes.anywhere({ ...this.reading(path), believe: (reply: T) => reply, word }, this.signal(options));
  }

  /** Reads page after page, each from any node. */
  async *pages<Page extends { next?: string }>(
    list: string,
    filter: object,
    options?: CallOptions,
    read = (path: string) => this.read<Page>(path, options),
  ): AsyncGenerator<Page> {
    const given = Object.entries(filter).filter(([, value]) => value !== undefined);
    for (let cursor: string | undefined = ""; cursor !== undefined;) {
      const page: Page = await read(`${list}?${new URLSearchParams([...given, ["cursor", cursor]])}`);
      yield page;
      cursor = page.next || undefined;
    }
  }

  /** Yields the items that each page has under a name. Each comes once, though a liar's cursor can rewind a list. */
  async *list<T>(
    path: string,
    name: keyof typeof identities,
    filter: object,
    options?: CallOptions,
    read?: (path: string) => Promise<{ next?: string }>,
  ): AsyncGenerator<T> {
    const seen = new Set<unknown>();
    for await (const page of this.pages(path, { limit: pageSize, ...filter }, options, read)) {
      for (const item of (page as Record<string, Item[] | null>)[name] ?? []) {
        const identity = identities[name](item);
        if (!seen.has(identity)) yield item as T;
        seen.add(identity);
      }
    }
  }

  adopt(draft: Draft): Request {
    if ("key" in draft && !/^[!-~]{1,128}$/.test(draft.key ?? "")) {
      throw new TypeError("an idempotency key is 1 to 128 characters of printable ASCII, without spaces");
    }
    // Links are signed as one line, so the signature would hold for other links, which a liar could carry.
    if (draft.links?.some((link) => !link || link.includes(" ")))
      throw new TypeError("a link is not empty, and has no spaces");
    return { ...draft, app: this.author.app };
  }

  async write<Reply, T>(
    request: Request,
    to: Envelope,
    believe: (reply: Reply, until: number) => T,
    options?: CallOptions,
    word?: (result: T) => string | undefined,
  ): Promise<T> {
    const witnesses = new Witnesses(this.nodes.urls.length);
    let date = 0;
    for (const signal = this.signal(options); ;) {
      const { until, signature } = this.author.request(request, expiryPast(date));
      const headers: Record<string, string> = {
        ...this.author.headers(),
        "Tallyhall-Until": String(until),
        "Tallyhall-Signature": signature,
        "Tallyhall-Prove": "refusal",
      };
      if (request.key) headers["Idempotency-Key"] = request.key;
      const use = within(signal, signatureUse);
      try {
        const call = {
          method: "POST",
          ...to,
          headers,
          believe: (reply: Reply) => believe(reply, until),
          word,
          write: true,
          patient: request.kind === "create",
          urgent: request.kind === "appeal",
          asks: request.kind === "ask",
          proves: (problem: Problem) =>
            this.verifier.expired(problem, until) > 0 || this.verifier.refusal(problem, request, signature),
        };
        return await this.nodes.anywhere(call, use.signal, witnesses.forgetRefusals());
      } catch (error) {
        const passed = error instanceof RefusedError && this.verifier.expired(error.problem, until);
        if (passed) date = passed;
        else if (!(error instanceof GaveUpError) || signal.aborted) throw error;
      } finally {
        use.end();
      }
    }
  }

  /** Makes a write whose reply proves only its receipt. */
  acknowledge(draft: Draft, to: Envelope, options?: CallOptions): Promise<Receipt> {
    return this.take(this.adopt(draft), to, (_, receipt) => receipt, options);
  }

  /** A receipt for an earlier signature takes witnesses, since it may be from a block that a recovery has given up. */
  async take<Reply extends { receipt?: Receipt }, T>(
    request: Request,
    to: Envelope,
    show: (reply: Reply, receipt: Receipt) => T,
    options?: CallOptions,
  ): Promise<T> {
    const believe = (reply: Reply, until: number) => {
      const receipt = this.verifier.receipt(reply.receipt, request);
      return { shown: show(reply, receipt), word: this.verifier.statusIn(receipt, until) ? undefined : "taken" };
    };
    return (await this.write(request, to, believe, options, ({ word }) => word)).shown;
  }

  /**
   * Changes a webhook, naming the serial that the change follows. So once
   * this has returned, the node takes no copy of it, or of an earlier change.
   */
  async changeAt<T>(node: string, to: Envelope, options?: CallOptions): Promise<T> {
    const signal = this.signal(options);
    const send = async () => {
      const { serial } = await this.callAt<{ serial: number }>(node, { path: "/v1/webhooks" }, { signal });
      return this.callAt<T>(node, to, { signal }, `&serial=${serial}`).catch((error) => {
        // Another copy may have come first, even one that a proxy made.
        const overtaken = error instanceof RefusedError && error.problem.status === 409;
        throw overtaken ? new GaveUpError(AbortSignal.abort(changeInDoubt), error) : error;
      });
    };
    // One at a time, so that a client's own changes do not put each other in doubt.
    const change = (this.#changes.get(nodeUrl(node)) ?? Promise.resolve()).then(send, send);
    this.#changes.set(nodeUrl(node), change);
    return change;
  }

  /**
   * Calls one node, by its URL. The call names that node's validator, so it is no good at
   * another. The node is not asked for its number, since it could give another's.
   */
  async callAt<T>(
    node: string,
    { path, body, method = "GET" }: Envelope,
    options?: CallOptions,
    moreQuery = "",
  ): Promise<T> {
    // A second copy of a change would only put the first in doubt, so its reply is waited for.
    const patience = method === "GET" ? this.nodes.patience : replyLimit;
    const [only, signal] = [new Nodes([node], patience, this.nodes.fetch), this.signal(options)];
    const validator = this.#validators.get(nodeUrl(node));
    if (validator === undefined) throw new TypeError(`give the number of the validator at ${node}, in validators`);
    const [target, author] = [`${path}?validator=${validator}${moreQuery}`, this.author];
    const headers = () => author.call(method, target, body);
    return only.anywhere({ path: target, method, body, headers, believe: (reply: T) => reply }, signal);
  }
}

export const pageSize = 1000; // the most, since each page waits for the log

const changeInDoubt =
  "the change may have been made, and the webhooks have changed since it was first sent; list them, and send it again if you still want it";

type Item = Record<string, unknown>;

const identities = {
  applications: ({ name }: Item) => name,
  contracts: ({ id }: Item) => id,
  // A question may come once open, and again ended.
  questions: ({ id, status }: Item) => `${id} ${status === "pending" || status === "accepted"}`,
  templates: ({ name }: Item) => name,
  watches: ({ subject }: Item) => subject,
};

/** Escapes one part of a path as Go does, so that a node sees the target that was signed. */
export function part(text: string): string {
  return encodeURIComponent(text).replace(/[!'()*]/g, (c) => `%${c.charCodeAt(0).toString(16).toUpperCase()}`);
}

/** Writes JSON, but refuses what would become null or be left out, since a node then takes the field's default. */
export function json(value: unknown): string {
  return JSON.stringify(value, function (this: Record<string, unknown>, name, written) {
    // It goes by what would be written, since `instanceof` knows no other realm's Date, and toJSON may give anything.
    const isNumber = Object.prototype.toString.call(written) === "[object Number]";
    if (isNumber ? !Number.isFinite(Number(written)) : written == null && this[name] != null)
      throw new TypeError(`${name} is not a value that JSON can hold, and would be sent as none`);
    return written;
  });
}

export function bytes(text: string): number {
  return /^[ -~]*$/.test(text) ? text.length : new TextEncoder().encode(text).length;
}

/** Cuts items into runs that each have so many at most, and fit in a JSON array of limit bytes. */
export function* runsOf<T>(items: T[], size: (item: T) => number, limit: number, most = Infinity): Generator<T[]> {
  let [start, used] = [0, "[".length];
  for (const [i, item] of items.entries()) {
    const needs = size(item) + ",".length;
    const full = used + needs > limit || i - start === most;
    if (full && i > start) {
      yield items.slice(start, i);
      [start, used] = [i, "[".length];
    }
    used += needs;
  }
  if (items.length > 0) yield items.slice(start);
}
