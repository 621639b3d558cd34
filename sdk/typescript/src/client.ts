import { devConfig } from "./dev.js";
import { BadProofError, RefusedError, UndeterminedError } from "./errors.js";
import { Office } from "./office.js";
import { askInBatches, type RowResult } from "./batch.js";
import { Bundler } from "./bundler.js";
import { enough, inFull, Witnesses } from "./nodes.js";
import { believed, read } from "./reading.js";
import { isInBounds, respelled } from "./respell.js";
import { inScope, type Scope } from "./scope.js";
import { json, part, Session, type Config, type Envelope } from "./session.js";
import { digest, questionId, textHash, type Request } from "./signing.js";
import { beside, witnessedPage } from "./status.js";
import { events, follow, recoveredSeqs, type EventOptions, type StreamOptions } from "./stream.js";
import type * as api from "./types.js";
import type { Acknowledged, CallOptions, Ended, Final, Open, Question, Reported, Row } from "./types.js";
import { hasEnded, type Verifier } from "./verifier.js";

export type { RowResult };

/** Knows several nodes, and relies on none of them. Every write is safe to repeat. */
export class Tallyhall extends Office {
  readonly verifier: Verifier;
  readonly #session: Session;
  readonly #bundler: Bundler;

  /**
   * Connects to the network that `tallyhall dev` is running in a directory: by default $TALLYHALL_DIR, or else .tallyhall.
   * It acts as that network's demo application, unless $TALLYHALL_TOKEN holds another's token.
   */
  static fromDev(dir?: string): Tallyhall {
    return new Tallyhall(devConfig(dir));
  }

  constructor(config: Config) {
    const session = new Session(config);
    super(session);
    [this.#session, this.verifier] = [session, session.verifier];
    this.#bundler = new Bundler(session, (q, request) => this.#asked(q, request));
  }

  /** Asks a question and waits for its end. It resolves only to a proved, final answer. */
  async decide(row: Row, options?: CallOptions): Promise<Final> {
    const limited = this.#session.limitsWaits ? { signal: this.#session.signal(options) } : options;
    return this.wait((await this.ask(row, limited)).id, "final", limited);
  }

  /**
   * `decide`, for a question that needs no template or contract. Its answer is `{ value }`, unless its outcome is unresolved.
   * This waits out its `appeal_window`. By default that is one second, or with `appellants` the network's, which may be hours.
   */
  async decideOneOff(question: api.OneOff, options?: CallOptions): Promise<Final> {
    return this.decide(this.#oneOff(question), options);
  }

  /** `ask`, for a question that needs no template or contract. */
  async askOneOff(question: api.OneOff, options?: CallOptions): Promise<Acknowledged> {
    return this.ask(this.#oneOff(question), options);
  }

  #oneOff({ key, metadata, ...members }: api.OneOff): Row {
    const args = Object.fromEntries(Object.entries(members).sort(([a], [b]) => (a < b ? -1 : 1))); // A repeat must have the same bytes.
    return { contract: `@${questionId(this.#session.author.app, key)}`, key, args, metadata: metadata ?? undefined };
  }

  /** Resolves once the question is on the log. Asks within 10 ms of each other share a signature, and wait so long. */
  async ask(row: Row, options?: CallOptions): Promise<Acknowledged> {
    if (this.#bundler.isBusy()) {
      const signal = this.#session.signal(options);
      const taken = await this.#bundler.ask(this.#asking(row), signal);
      if (taken) return taken;
      options = { ...options, signal };
    }
    return this.#ask(row, undefined, options).catch((error) => this.#ask(row, firstSalt(error), options));
  }

  /**
   * Asks any number of questions, which reach the log in no particular order.
   * A bad row costs the others nothing. If this throws, send them all again.
   */
  async askAll(rows: Row[], options?: CallOptions): Promise<RowResult[]> {
    const [session, signal] = [this.#session, this.#session.signal(options)];
    const asked = (q: Reported, request: Request) => this.#asked(q, request);
    const results = await askInBatches(session, rows, (row) => this.#asking(row), asked, signal);
    for (const [i, { row, error }] of results.entries()) {
      if (!(error instanceof RefusedError && error.problem.salt)) continue;
      try {
        results[i] = { row, question: await this.#ask(rows[row - 1]!, error.problem.salt, { signal }) };
      } catch (again) {
        if (!(again instanceof RefusedError)) throw again;
        results[i] = { row, error: again };
      }
    }
    return results.sort((a, b) => a.row - b.row);
  }

  /**
   * Asks an unresolved claim again, and returns the new question. It asks nothing twice, so after any error call it again.
   * It is refused with the code `conflict` if a new question could be paid twice, or would not be the same claim.
   */
  async retry(id: string, options?: CallOptions): Promise<Acknowledged> {
    const believe = ({ questions }: { questions: Row[] }) => questions;
    const call = { ...this.#session.reading(`/v1/questions/${part(id)}/retry`), believe, word: inFull };
    const rows = await this.#session.nodes.anywhere(call, this.#session.signal(options));
    for (const earlier of rows.slice(0, -1)) await this.ask(earlier, options);
    return this.ask(rows.at(-1)!, options);
  }

  /**
   * Rules on an unresolved claim, as its policy's adjuster. The answer has the facts, as a result would show them, and the policy
   * works out the sum. It returns a new question, which both sides can appeal. After any error, call it again.
   */
  async adjust(
    id: string,
    answer: Record<string, unknown>,
    options?: CallOptions & { reason?: string },
  ): Promise<Acknowledged> {
    const [claim, { signed }] = await Promise.all([this.get(id, options), this.adjustment(id, options)]);
    const args = respelled(claim.args) as { "@ruling"?: { asked_at: string } };
    const ruling = { claim: id, asked_at: args["@ruling"]?.asked_at ?? claim.asked_at, answer };
    const row = {
      contract: claim.contract,
      key: `${id}/${signed ? "dated-ruling" : "ruling"}`,
      args: { ...args, "@ruling": ruling },
      metadata: isInBounds(claim.metadata) ? (respelled(claim.metadata) as Row["metadata"]) : undefined,
      links: claim.links ?? undefined,
    };
    return this.ask({ ...row, statement: options?.reason }, options);
  }

  /**
   * Asks for an accepted outcome to be heard again. Each appeal needs a key of its own.
   * The validators read the sources afresh, and the links too; the reason is only for people.
   *
   * Give the `overturns` that you read with the answer, or 0 if it had none, to appeal that answer or none.
   * Without it, this appeals the one that stands during the call.
   */
  async appeal(
    id: string,
    key: string,
    reason: string,
    options?: CallOptions & { links?: string[]; overturns?: number },
  ): Promise<Acknowledged> {
    const draft = { kind: "appeal", key, subject: id, links: options?.links } as const;
    const signal = this.#session.signal(options);
    const send = async (overturns: number, salt?: string) => {
      const text_hash = salt && textHash({ words: reason, salt });
      const request = this.#session.adopt({ ...draft, overturns, text_hash });
      const believe = (q: Reported) => ({
        ...believed(this.#session, q, id),
        receipt: this.verifier.receipt(q.receipt, request),
      });
      const body = json({ reason, salt, links: draft.links, overturns });
      return this.#submit(request, { path: `/v1/questions/${part(id)}/appeals`, body }, believe, { signal });
    };
    const salt = reason ? this.#session.author.salt(draft) : undefined;
    for (let overturns = options?.overturns ?? 0; ; overturns++) {
      try {
        return await send(overturns, salt).catch((error) => send(overturns, firstSalt(error)));
      } catch (error) {
        const changed = error instanceof RefusedError && error.code === "answer_changed";
        if (!changed || options?.overturns !== undefined) throw error;
      }
    }
  }

  /** Returns a question as it stands. An open one is proved to have stood so during the call. */
  async get(id: string, options?: CallOptions): Promise<Question> {
    return (await read(this.#session, id, {}, options)).question;
  }

  /** Waits until a question has got this far. If it ends with no answer, this throws an UndeterminedError. */
  wait(id: string, until: "final", options?: CallOptions): Promise<Final>;
  wait(id: string, until: api.Until, options?: CallOptions): Promise<Open | Final>;
  async wait(id: string, until: api.Until, options?: CallOptions): Promise<Open | Final> {
    const { question } = await read(this.#session, id, { until }, options);
    if (question.status === "undetermined") throw new UndeterminedError(question);
    return question;
  }

  /**
   * Yields every question that ends on the application's own contracts: each once, in
   * order and proved. It moves to another node when one fails, lies or skips, and every few seconds.
   */
  async *stream({ after = 0, ...options }: StreamOptions = {}): AsyncGenerator<Ended> {
    const owner = this.#session.author.app;
    const results: EventOptions = {
      ...options,
      owner,
      after: String(after),
      types: ["question.final", "question.undetermined"],
    };
    const served = new Witnesses(this.#session.nodes.urls.length);
    const check = ({ id, question: q }: api.Event, node: string) => {
      if (!hasEnded(q) || q.seq <= after || q.previous > after || q.owner !== owner) {
        throw new BadProofError(`event ${id} is not the next result after ${after}`);
      }
      // Either after was another owner's result, or a recovery has undone it. Then no honest node serves from it.
      if (q.previous < after && q.seq > recoveredSeqs && !enough(served.report(String(after), node))) {
        throw new Error(`too few nodes have shown that result ${after} stands`);
      }
      after = q.seq;
    };
    for await (const { question } of follow(this.#session, results, check)) yield question as Ended;
  }

  /**
   * Yields what happens to your questions, or a contract's or an owner's. Results are proved. The other
   * events are one node's word, and a node could leave any event out, so keep books by `stream`.
   * To resume, keep the `id` of the last result: any other may be false.
   */
  events(options: EventOptions = {}): AsyncGenerator<api.Event> {
    return events(this.#session, options);
  }

  /** Returns what the parties wrote about a question, as over a third of the nodes report it. Only they may read it. */
  statements(id: string, options?: CallOptions): Promise<api.Statement[]> {
    const believe = ({ statements }: { statements: api.Statement[] }) => {
      if (statements.some(({ text, salt = "", hash }) => text && textHash({ words: text, salt }) !== hash)) {
        throw new BadProofError("a text does not have its hash");
      }
      return statements;
    };
    const call = { ...this.#session.reading(`/v1/questions/${part(id)}/statements`), believe, word: inFull };
    return this.#session.nodes.anywhere(call, this.#session.signal(options));
  }

  /** Has the validators destroy what was written about a question: all of it for the contract's owner, and otherwise one's own. */
  async erase(contract: string, id: string, options?: CallOptions): Promise<void> {
    const erasure = { kind: "erase", key: crypto.randomUUID(), subject: contract, body: id } as const;
    const path = `/v1/questions/${part(id)}/erasures?contract=${part(contract)}`;
    await this.#session.acknowledge(erasure, { path }, options);
  }

  // What follows is one node's word, but for the statuses in a list. It is for looking, and not for paying.

  record(id: string, options?: CallOptions): Promise<api.VoteRecord> {
    return this.#session.read(`/v1/questions/${part(id)}/record`, options);
  }

  /** Says whether a claim can be ruled on, and for what time a ruled loss counts. */
  adjustment(id: string, options?: CallOptions): Promise<api.Adjustment> {
    return this.#session.read(`/v1/questions/${part(id)}/adjustment`, options);
  }

  /** Lists open questions and then ended ones, each newest first. */
  questions(filter: api.QuestionFilter = {}, options?: CallOptions): AsyncGenerator<Reported> {
    return this.#list("/v1/questions", filter, filter, options);
  }

  /** Lists a contract's questions by position, and then those that have none. */
  claims(contract: string, filter: api.ClaimFilter = {}, options?: CallOptions): AsyncGenerator<Reported> {
    return this.#list(`/v1/contracts/${part(contract)}/questions`, filter, { ...filter, contract }, options);
  }

  /** Counts the questions that a filter picks, and adds up what they paid. */
  async totals(filter: api.TotalsFilter = {}, options?: CallOptions): Promise<Omit<api.Totals, "next">> {
    const sum: Record<string, number> = {};
    const tokens = { input: 0, output: 0 };
    const currencies: NonNullable<api.Totals["currencies"]> = {};
    for await (const { next: _next, tokens: spent, currencies: apart = {}, ...some } of this.#session.pages<api.Totals>(
      "/v1/questions/totals",
      filter,
      options,
    )) {
      for (const [name, n] of Object.entries(some)) sum[name] = (sum[name] ?? 0) + n;
      for (const [code, { awarded, paid }] of Object.entries(apart)) {
        const before = currencies[code] ?? { awarded: 0, paid: 0 };
        currencies[code] = { awarded: before.awarded + awarded, paid: before.paid + paid };
      }
      tokens.input += spent.input;
      tokens.output += spent.output;
    }
    if (![sum, ...Object.values(currencies)].flatMap(Object.values).every(Number.isSafeInteger))
      throw new RangeError("the totals are too large for a number to hold exactly; narrow the filter");
    return { ...sum, tokens, ...(Object.keys(currencies).length > 0 && { currencies }) } as Omit<api.Totals, "next">;
  }

  async #ask(row: Row, salt: string | undefined, options?: CallOptions): Promise<Acknowledged> {
    const { request, sent } = this.#asking(row, salt);
    const to = { path: `/v1/contracts/${part(row.contract)}/questions`, body: json(sent) };
    return this.#submit(request, to, (q) => this.#asked(q, request), options);
  }

  /** Makes a write whose reply is a question. */
  async #submit(request: Request, to: Envelope, check: (q: Reported) => Acknowledged, options?: CallOptions) {
    const believe = (q: Reported, until: number) => beside(this.#session, check(q), request, until);
    return (await this.#session.write(request, to, believe, options, ({ word }) => word)).question;
  }

  async *#list(list: string, filter: object, scope: Scope, options?: CallOptions): AsyncGenerator<Reported> {
    const reread = async (id: string) => {
      const { reported } = await read(this.#session, id, { onlyStatus: true }, options);
      return inScope(this.#session, scope, reported) ? [reported] : [];
    };
    const readPage = (path: string) => witnessedPage(this.#session, path, reread, options);
    yield* this.#session.list<Reported>(list, "questions", filter, options, readPage);
  }

  /** Returns a row's request, and the body that carries it. A statement among the arguments is taken out. */
  #asking({ contract, key, args: { statement: lifted, ...args } = {}, metadata, links, ...row }: Row, salt?: string) {
    if (typeof contract !== "string" || typeof key !== "string")
      throw new TypeError("a contract and a key are strings");
    const statement = row.statement ?? lifted ?? "";
    if (typeof statement !== "string") throw new TypeError("a statement is a string");
    const draft = {
      kind: "ask",
      key,
      subject: contract,
      body: json(args),
      metadata: json(metadata),
      links,
    } as const;
    const text = statement ? { words: statement, salt: salt ?? this.#session.author.salt(draft) } : undefined;
    return {
      request: this.#session.adopt({ ...draft, text_hash: text && textHash(text) }),
      sent: { args, metadata, links, statement: text?.words, salt: text?.salt },
    };
  }

  /** Checks that reported is the question that request asked, with its receipt. */
  #asked(reported: Reported, request: Request): Acknowledged {
    const question = believed(this.#session, reported, questionId(request.app, request.key ?? ""));
    if (question.request !== digest(request) || question.contract !== request.subject) {
      throw new BadProofError("the reply is about another request");
    }
    return { ...question, receipt: this.verifier.receipt(reported.receipt, request) };
  }
}

/**
 * Returns the salt with which a refused text was first sent, or else throws the refusal. A salt follows
 * from the signer's key, so that was another if the application has changed its key since.
 */
function firstSalt(refusal: unknown): string {
  if (refusal instanceof RefusedError && refusal.problem.salt) return refusal.problem.salt;
  throw refusal;
}
