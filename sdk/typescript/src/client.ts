import { base64 } from "@scure/base";
import { BadProofError, RefusedError, UndeterminedError } from "./errors.js";
import { backoff, Nodes, Refusals, sleep, type Call } from "./nodes.js";
import { digest, questionId, Signer, type Request } from "./signing.js";
import { follow, type StreamOptions } from "./stream.js";
import type * as api from "./types.js";
import type { Acknowledged, CallOptions, Ended, Final, Open, Question, Reported, Row } from "./types.js";
import { Verifier } from "./verifier.js";

const maxBatch = 500;
const maxBatchBytes = 1 << 20;
const maxPoliciesBytes = 256 << 10;
const part = encodeURIComponent;

export interface Config {
  /** Base URLs. Give several, so that no one node is relied on. */
  nodes: string[];
  /** The network's id and public key, in hexadecimal, from its founders. */
  network: string;
  publicKey: string;
  /** Writes need `app`, and either its `key` (64 hexadecimal digits) or a `token` that the nodes know. */
  app?: string;
  key?: string;
  token?: string;
  /** Milliseconds with one node before another is asked too; 3,000 by default. */
  patience?: number;
  /** Milliseconds for a call that has no signal; two minutes by default. Streams have no limit. */
  timeout?: number;
  fetch?: typeof fetch;
}

/** What became of one row of a batch. Rows count from 1. */
export type RowResult =
  { row: number; question: Acknowledged; error?: undefined } | { row: number; question?: undefined; error: Error };

/** Knows several nodes, and relies on none of them. Every write is safe to repeat. */
export class Tallyhall {
  readonly verifier: Verifier;
  readonly #config: Config;
  readonly #nodes: Nodes;
  readonly #signer?: Signer;

  constructor(config: Config) {
    this.#config = config;
    this.verifier = new Verifier(config.network, config.publicKey);
    this.#nodes = new Nodes(config.nodes, config.patience ?? 3000, config.fetch ?? ((url, init) => fetch(url, init)));
    if (config.key) this.#signer = new Signer(config.network, config.key);
  }

  /** Asks a question and waits for its end. It resolves only to a proved, final answer. */
  async decide(row: Row, options?: CallOptions): Promise<Final> {
    const signal = this.#signal(options);
    return this.wait((await this.ask(row, { signal })).id, "final", { signal });
  }

  /** Resolves once the question is on the log. */
  async ask(row: Row, options?: CallOptions): Promise<Acknowledged> {
    const request = this.#asking(row);
    const believe = (q: Reported) => this.#asked(q, request);
    return this.#write(
      request,
      `/v1/contracts/${part(row.contract)}/questions`,
      `{"args":${request.body}}`,
      believe,
      options,
    );
  }

  /**
   * Asks any number of questions, which reach the log in no particular order.
   * A bad row costs the others nothing. If this throws, send them all again.
   */
  async askAll(rows: Row[], options?: CallOptions): Promise<RowResult[]> {
    const [signal, headers] = [this.#signal(options), this.#credentials()];
    const results: RowResult[] = [];
    let left = rows.flatMap((row, i) => {
      try {
        const request = this.#asking(row);
        const signature = this.#signer?.request(request);
        const text = JSON.stringify({ contract: row.contract, key: row.key, args: row.args ?? {}, signature });
        if (bytes(text) > maxBatchBytes / 2) throw new RangeError("the row is too large");
        return [{ row: i + 1, request, text, refusals: new Refusals(this.#nodes.urls.length) }];
      } catch (error) {
        results.push({ row: i + 1, error: error as Error });
        return [];
      }
    });

    for (let vain = 0; left.length > 0; await sleep(backoff(2 * vain))) {
      const sent = left.slice(
        0,
        fitting(
          left.slice(0, maxBatch).map((r) => r.text),
          maxBatchBytes - `{"questions":}`.length,
        ),
      );
      const body = `{"questions":[${sent.map((r) => r.text).join()}]}`;
      const believe = (reply: api.BatchReply, node: string) =>
        sent.map((r, i) => {
          const { question, problem } = reply.results?.[i] ?? {};
          if (!question && !problem) throw new BadProofError(`row ${i + 1} has no result`);
          return { ...r, node, problem, question: question && this.#asked(question, r.request) };
        });
      const replies = await this.#nodes.anywhere(
        { path: "/v1/questions", method: "POST", headers, body, believe },
        signal,
      );

      const again = replies.filter(({ row, question, problem, refusals, node }) => {
        if (question) results.push({ row, question });
        else if (problem && problem.status !== 429 && refusals.settled(problem, node)) {
          // The detail counts the rows of one request, not the caller's.
          results.push({
            row,
            error: new RefusedError({ ...problem, detail: problem.detail?.replace(/^row \d+: /, "") }),
          });
        } else return true;
      });
      vain = again.length === sent.length ? vain + 1 : 0;
      left = [...again, ...left.slice(sent.length)];
    }
    return results.sort((a, b) => a.row - b.row);
  }

  /** Asks for an accepted outcome to be heard again. Each appeal needs a key of its own. */
  async appeal(id: string, key: string, reason: string, options?: CallOptions): Promise<Acknowledged> {
    const request = this.#request({ kind: "appeal", key, subject: id, body: reason });
    const believe = (q: Reported) => ({ ...this.#believe(q, id), receipt: this.verifier.receipt(q.receipt, request) });
    return this.#write(request, `/v1/questions/${part(id)}/appeals`, JSON.stringify({ reason }), believe, options);
  }

  /** Returns a question as it stands, whatever its status. */
  get(id: string, options?: CallOptions): Promise<Question> {
    return this.#nodes.anywhere(
      { path: `/v1/questions/${part(id)}`, believe: (q: Reported) => this.#believe(q, id) },
      this.#signal(options),
    );
  }

  /** Waits until a question has got this far. If it ends with no answer, this throws an UndeterminedError. */
  wait(id: string, until: "final", options?: CallOptions): Promise<Final>;
  wait(id: string, until: api.Until, options?: CallOptions): Promise<Open | Final>;
  async wait(id: string, until: api.Until, options?: CallOptions): Promise<Open | Final> {
    const hold = this.#nodes.patience;
    const call: Call<Reported, Question> = {
      path: `/v1/questions/${part(id)}?wait=${until}&timeout=${hold}ms`,
      hold,
      // Liars must not talk a client out of a question that was acknowledged.
      exists: true,
      believe: (reported) => {
        const q = this.#believe(reported, id);
        const early =
          q.status === "pending" ||
          (q.status === "accepted" && (until === "final" || (until === "heard" && q.disputed)));
        return early ? undefined : q;
      },
    };
    const question = await this.#nodes.anywhere(call, this.#signal(options));
    if (question.status === "undetermined") throw new UndeterminedError(question);
    return question;
  }

  /**
   * Yields every question that ends, on any contract: each once, in order and
   * proved. It moves to another node when one fails, lies, skips or goes quiet.
   */
  stream(options: StreamOptions = {}): AsyncGenerator<Ended> {
    return follow(this.#nodes, this.verifier, options);
  }

  /** Publishes a template, given as YAML. */
  async publish(source: string, options?: CallOptions): Promise<api.Template> {
    return this.#acknowledge({ kind: "publish", body: source }, "/v1/templates", JSON.stringify({ source }), options);
  }

  /** Makes any number of contracts, in requests that are each taken whole or not at all. */
  async create(template: string, policies: api.Policy[], options?: CallOptions): Promise<void> {
    const signal = this.#signal(options);
    for (const left = policies.map((policy) => JSON.stringify(policy)); left.length > 0;) {
      const body = `[${left.splice(0, fitting(left, maxPoliciesBytes)).join()}]`;
      await this.#acknowledge(
        { kind: "create", subject: template, body },
        `/v1/templates/${part(template)}/contracts`,
        `{"contracts":${body}}`,
        { signal },
      );
    }
  }

  /** Lets another application sign requests. Only an admin may. */
  async enrol(app: Omit<api.Application, "key"> & { publicKey: Uint8Array }, options?: CallOptions): Promise<void> {
    const body = JSON.stringify({
      name: app.name,
      key: base64.encode(app.publicKey),
      allowance: app.allowance,
      admin: app.admin || undefined,
    });
    await this.#acknowledge({ kind: "enrol", body }, "/v1/applications", body, options);
  }

  // What follows is one node's word. It is for looking, and not for paying.

  contract(id: string, options?: CallOptions): Promise<api.Contract> {
    return this.#read(`/v1/contracts/${part(id)}`, options);
  }

  record(id: string, options?: CallOptions): Promise<api.VoteRecord> {
    return this.#read(`/v1/questions/${part(id)}/record`, options);
  }

  status(options?: CallOptions): Promise<api.NodeStatus> {
    return this.#read("/v1/status", options);
  }

  /** Lists the validators of the present epoch. */
  validators(options?: CallOptions): Promise<api.Validator[]> {
    return this.#read("/v1/validators", options);
  }

  /** Returns an epoch that has begun. The present one's number is in the status. */
  epoch(number: number, options?: CallOptions): Promise<api.Epoch> {
    return this.#read(`/v1/epochs/${number}`, options);
  }

  /** Hands in a change that the validators have signed, and resolves once it has begun. It needs no credentials. */
  handIn(document: Uint8Array, options?: CallOptions): Promise<api.Epoch> {
    const [headers, body] = [
      { "Content-Type": "application/json" },
      JSON.stringify({ document: base64.encode(document) }),
    ];
    return this.#nodes.anywhere(
      { path: "/v1/epochs", method: "POST", headers, body, believe: (reply: api.Epoch) => reply },
      this.#signal(options),
    );
  }

  /** Lists open questions and then ended ones, each newest first. */
  questions(filter: api.QuestionFilter = {}, options?: CallOptions): AsyncGenerator<Reported> {
    return this.#walk("/v1/questions", filter, (page: api.QuestionList) => page.questions, options);
  }

  /** Lists a contract's questions by position, and then those that have none. */
  claims(contract: string, filter: api.ClaimFilter = {}, options?: CallOptions): AsyncGenerator<Reported> {
    return this.#walk(
      `/v1/contracts/${part(contract)}/questions`,
      filter,
      (page: api.QuestionList) => page.questions,
      options,
    );
  }

  contracts(filter: api.ContractFilter = {}, options?: CallOptions): AsyncGenerator<api.Contract> {
    return this.#walk("/v1/contracts", filter, (page: api.ContractList) => page.contracts, options);
  }

  // A webhook lives at one node, which is named by its URL.

  setWebhook(node: string, hook: api.Webhook, options?: CallOptions): Promise<api.WebhookStatus> {
    return this.#aboutWebhook(node, "POST", hook, options);
  }

  webhook(node: string, name: string, options?: CallOptions): Promise<api.WebhookStatus> {
    return this.#aboutWebhook(node, "GET", { name }, options);
  }

  async removeWebhook(node: string, name: string, options?: CallOptions): Promise<void> {
    await this.#aboutWebhook(node, "DELETE", { name }, options);
  }

  async #aboutWebhook<T>(
    node: string,
    method: string,
    hook: Partial<api.Webhook> & { name: string },
    options?: CallOptions,
  ): Promise<T> {
    const [only, signal] = [new Nodes([node], this.#nodes.patience, this.#nodes.fetch), this.#signal(options)];
    const { validator } = await only.anywhere(
      { path: "/v1/status", believe: (status: api.NodeStatus) => status },
      signal,
    );
    const [headers, unix] = [this.#credentials(), Math.floor(Date.now() / 1000)];
    if (this.#signer) {
      headers["Tallyhall-Time"] = String(unix);
      headers["Tallyhall-Signature"] = this.#signer.webhookCall(validator, this.#app(), method, unix, hook);
    }
    const target =
      method === "POST"
        ? { path: "/v1/webhooks", body: JSON.stringify(hook) }
        : { path: `/v1/webhooks/${part(hook.name)}` };
    return only.anywhere({ ...target, method, headers, believe: (reply: T) => reply }, signal);
  }

  async *#walk<Page extends { next?: string }, T>(
    list: string,
    filter: object,
    open: (page: Page) => T[] | null,
    options?: CallOptions,
  ): AsyncGenerator<T> {
    const given = Object.entries(filter).filter(([, value]) => value !== undefined);
    for (let cursor: string | undefined = ""; cursor !== undefined;) {
      const page: Page = await this.#read(`${list}?${new URLSearchParams([...given, ["cursor", cursor]])}`, options);
      yield* open(page) ?? [];
      cursor = page.next || undefined;
    }
  }

  #read<T>(path: string, options?: CallOptions): Promise<T> {
    return this.#nodes.anywhere({ path, believe: (reply: T) => reply }, this.#signal(options));
  }

  #acknowledge<T extends { receipt?: api.Receipt }>(
    what: Omit<Request, "app">,
    path: string,
    body: string,
    options?: CallOptions,
  ): Promise<T> {
    const request = this.#request(what);
    return this.#write(
      request,
      path,
      body,
      (reply: T) => ({ ...reply, receipt: this.verifier.receipt(reply.receipt, request) }),
      options,
    );
  }

  #write<Reply, T>(
    request: Request,
    path: string,
    body: string,
    believe: (reply: Reply) => T,
    options?: CallOptions,
  ): Promise<T> {
    const headers = this.#credentials();
    if (request.key) headers["Idempotency-Key"] = request.key;
    if (this.#signer) headers["Tallyhall-Signature"] = this.#signer.request(request);
    return this.#nodes.anywhere({ path, method: "POST", headers, body, believe }, this.#signal(options));
  }

  #asking({ contract, key, args = {} }: Row): Request {
    return this.#request({ kind: "ask", key, subject: contract, body: JSON.stringify(args) });
  }

  #request(what: Omit<Request, "app">): Request {
    if ("key" in what && !/^[!-~]{1,128}$/.test(what.key ?? "")) {
      throw new TypeError("an idempotency key is 1 to 128 characters of printable ASCII, without spaces");
    }
    return { ...what, app: this.#app() };
  }

  /** Checks that reported is the question that request asked, with its receipt. */
  #asked(reported: Reported, request: Request): Acknowledged {
    const question = this.#believe(reported, questionId(request.app, request.key ?? ""));
    if (question.request !== digest(request) || question.contract !== request.subject) {
      throw new BadProofError("the reply is about another request");
    }
    return { ...question, receipt: this.verifier.receipt(reported.receipt, request) };
  }

  /** Checks that reported is the question that was meant, and is proved if it claims to have ended. */
  #believe(reported: Reported, id: string): Question {
    const { status, proof, paid: _paid, receipt: _receipt, ...open } = reported;
    const question = status === "pending" || status === "accepted" ? { ...open, status } : this.verifier.result(proof);
    if (question.id !== id) throw new BadProofError(`the reply is about question ${question.id}`);
    return question;
  }

  #credentials(): Record<string, string> {
    const json = { "Content-Type": "application/json" };
    if (this.#signer) return { ...json, "Tallyhall-App": this.#app() };
    if (this.#config.token) return { ...json, Authorization: `Bearer ${this.#config.token}` };
    throw new TypeError("a write needs an application's key or a token");
  }

  #app(): string {
    if (!this.#config.app) throw new TypeError("a write needs the application's name");
    return this.#config.app;
  }

  #signal(options?: CallOptions): AbortSignal {
    return options?.signal ?? AbortSignal.timeout(this.#config.timeout ?? 120_000);
  }
}

function bytes(text: string): number {
  return new TextEncoder().encode(text).length;
}

/** How many of the first items fit in a JSON array of at most limit bytes; at least one. */
function fitting(items: string[], limit: number): number {
  let size = "[".length;
  const over = items.findIndex((item) => (size += bytes(item) + ",".length) > limit);
  return over < 0 ? items.length : Math.max(over, 1);
}
