// How many questions are asked, some hundreds in each request.
import { BadProofError, RefusedError } from "./errors.js";
import { eachLot } from "./lots.js";
import { backoff, enough, kept, Rests, sleep, wellTyped, Witnesses, type Call } from "./nodes.js";
import { bytes, json, runsOf, type Session } from "./session.js";
import { digest, worn, type Bundle, type Request } from "./signing.js";
import { beside } from "./status.js";
import type { Acknowledged, BatchReply, Reported, Row } from "./types.js";

const maxBatch = 500;
const batchesAtOnce = 8;
const maxBatchBytes = 1 << 20;
const signingBytes = 256; // at most, for a row and for a batch

/** What became of one row of a batch. Rows count from 1. */
export type RowResult =
  { row: number; question: Acknowledged; error?: undefined } | { row: number; question?: undefined; error: Error };

/** A row as a batch carries it, with what nodes have said of it. */
interface BatchRow {
  row: number;
  request: Request;
  digest: string;
  text: string;
  witnesses: Witnesses;
}

/** Throws unless a reply is the question that a request asked. */
export type Check = (reported: Reported, request: Request) => Acknowledged;

/** A row's request, and the body that carries it. */
export interface Prepared {
  request: Request;
  sent: object;
}

function batchRow(session: Session, row: number, { request, sent }: Prepared): BatchRow {
  const text = json({ contract: request.subject, key: request.key, ...sent });
  return { row, request, digest: digest(request), text, witnesses: new Witnesses(session.nodes.urls.length) };
}

const sizeOf = ({ text }: BatchRow) => bytes(text) + signingBytes;

/** As many rows as fit in one request, which come one by one. */
export class BatchRows {
  readonly #rows: BatchRow[] = [];
  #size = signingBytes;

  constructor(private readonly session: Session) {}

  /** Returns the row's number, unless it does not fit. */
  add(prepared: Prepared): number | undefined {
    const row = batchRow(this.session, this.#rows.length + 1, prepared);
    if (row.row > maxBatch || this.#size + sizeOf(row) > maxBatchBytes) return undefined;
    this.#size += sizeOf(row);
    return this.#rows.push(row);
  }

  /** Returns the rows that one node's receipts settle, by their numbers. A lone row is not sent. It never throws. */
  async tryOnce(check: Check, signal: AbortSignal): Promise<Map<number, Acknowledged>> {
    if (this.#rows.length < 2) return new Map();
    return new Batch(this.session, this.#rows, check, signal).tryOnce().catch(() => new Map());
  }
}

/** Returns a result for each row, in no particular order. */
export async function askInBatches(
  session: Session,
  rows: Row[],
  prepare: (row: Row) => Prepared,
  check: Check,
  signal: AbortSignal,
): Promise<RowResult[]> {
  void session.author; // To have none is no fault of any row.
  const results: RowResult[] = [];
  const sound = rows.flatMap((row, i) => {
    try {
      const made = batchRow(session, i + 1, prepare(row));
      if (bytes(made.text) > maxBatchBytes / 2) throw new RangeError("the row is too large");
      return [made];
    } catch (error) {
      results.push({ row: i + 1, error: error as Error });
      return [];
    }
  });
  const batches = runsOf(sound, sizeOf, maxBatchBytes - signingBytes, maxBatch);
  await eachLot(batches, batchesAtOnce, signal, (some, signal) =>
    new Batch(session, some, check, signal).settle(results),
  );
  return results;
}

class Batch {
  readonly #rests: Rests;
  #bundle: Bundle = { requests: [], until: 0, signature: "" };

  constructor(
    private readonly session: Session,
    /** Those that are unsettled. */
    private rows: BatchRow[],
    private readonly check: Check,
    private readonly signal: AbortSignal,
  ) {
    this.#rests = new Rests(session.nodes.urls);
  }

  async settle(results: RowResult[]): Promise<void> {
    for (let vain = 1; this.rows.length > 0; await sleep(backoff(2 * vain++))) {
      if (worn(this.#bundle)) this.#sign();
      const settled = new Set<number>();
      for (const { row, question, word, problem, witnesses, node } of await this.#send(true)) {
        if (settled.has(row)) continue;
        if (!question) {
          this.#rests.note(node, problem!);
          if (problem!.status === 429 || witnesses.reports > 0 || worn(this.#bundle)) continue;
        }
        const count = question ? witnesses.report(word, node) : witnesses.refusal(problem!, node);
        if (count.given > 0) vain = 0;
        if (!enough(count)) continue;
        settled.add(row);
        // The detail counts the rows of one request, not the caller's.
        const detail = String(problem?.detail ?? "").replace(/^row \d+: /, "") || undefined;
        results.push(question ? { row, question } : { row, error: new RefusedError({ ...problem!, detail }) });
      }
      this.rows = this.rows.filter(({ row }) => !settled.has(row));
    }
  }

  async tryOnce(): Promise<Map<number, Acknowledged>> {
    this.#sign();
    const taken = new Map<number, Acknowledged>();
    for (const { row, question, word, witnesses, node } of await this.#send(false)) {
      if (question && enough(witnesses.report(word, node))) taken.set(row, question);
    }
    return taken;
  }

  #sign(): void {
    this.#bundle = this.session.author.bundle(this.rows.map((row) => row.digest));
    for (const { witnesses } of this.rows) witnesses.forgetRefusals();
  }

  /** Returns what nodes said of the rows, checked. Rows that need many witnesses go by themselves, to many nodes at once. */
  async #send(patient: boolean) {
    const widely = this.rows.some((r) => r.witnesses.needsMany);
    const sent = this.rows.filter((r) => !widely || r.witnesses.needsMany);
    const believe = (reply: BatchReply, node: string) =>
      sent.map((r, i) => {
        const { question, problem } = reply.results?.[i] ?? {};
        if (!question && !problem) throw new BadProofError(`row ${i + 1} has no result`);
        const taken = question && beside(this.session, this.check(question, r.request), r.request, this.#bundle.until);
        return { ...r, node, problem: problem && wellTyped(problem), question: taken?.question, word: taken?.word };
      });
    const replies: ReturnType<typeof believe> = [];
    const wanted = sent.every((r) => r.witnesses.has(kept)) ? kept : "answered";
    const call: Call<BatchReply, number> = {
      path: "/v1/questions",
      method: "POST",
      headers: this.session.author.headers(),
      body: `{"bundle":${json(this.#bundle)},"questions":[${sent.map((r) => r.text).join()}]}`,
      patient,
      rests: this.#rests,
      believe: (reply, node) => replies.push(...believe(reply, node)),
      word: () => (widely ? wanted : undefined),
    };
    await this.session.nodes.anywhere(call, this.signal);
    return replies;
  }
}
