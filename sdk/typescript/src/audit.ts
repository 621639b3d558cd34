// A period's results as one bundle, in the lines that `tallyhall audit` writes.
//
// Results end in order of time, and each names its owner's one before. So an unbroken chain has all of a period's, if it
// starts before the period or with the owner's first, and ends after it or with the one that the period names as last.
import { BadProofError } from "./errors.js";
import { written } from "./sealed.js";
import type { Session } from "./session.js";
import type { AuditStart, CallOptions, Ended, Period, Proof } from "./types.js";
import type { Verifier } from "./verifier.js";

export interface AuditOptions extends CallOptions {
  /** By default, the network's start. */
  from?: Date;
  /** It is left out, and must have passed. By default, now. */
  until?: Date;
}

/** What a bundle proves. */
export interface Audited {
  period: Period;
  final: number;
  undetermined: number;
  /** By currency, which is "" for policies that name none. */
  paid: Map<string, { payments: number; amount: bigint }>;
}

/** Takes an owner's results in order, and gives the line that belongs to each. */
class Ledger {
  readonly found: Audited;
  seq = 0;
  #beyond = false;

  constructor(period: Period) {
    this.found = { period, final: 0, undetermined: 0, paid: new Map() };
  }

  get complete(): boolean {
    return this.#beyond || this.seq >= this.found.period.last;
  }

  get head(): string {
    const { owner, from, until, nonce, last, proof } = this.found.period;
    return line({ period: { owner, from: written(+from), until: written(+until), nonce, last, proof: bare(proof) } });
  }

  note(q: Ended): string {
    const { found } = this;
    const { seq, id, contract, template, key, status, ended_at, currency = "" } = q;
    const paid = q.status === "final" ? q.paid : 0n;
    [this.seq, this.#beyond] = [seq, ended_at >= found.period.until];
    const place = this.#beyond ? "after" : ended_at < found.period.from ? "before" : "result";
    if (place === "result") found[status]++;
    if (place === "result" && paid !== 0n) {
      const { payments = 0, amount = 0n } = found.paid.get(currency) ?? {};
      found.paid.set(currency, { payments: payments + 1, amount: amount + paid });
    }
    const row = { seq, id, contract, template, key, status, ended_at: written(+ended_at), paid, currency };
    return line({ [place]: { ...row, proof: bare(q.proof) } });
  }

  get total(): string {
    const { final, undetermined, paid } = this.found;
    const sums = [...paid.keys()].sort().map((currency) => ({ currency, ...paid.get(currency) }));
    return line({ total: { final, undetermined, paid: sums } });
  }
}

const bare = ({ height, index, path, signature, statement }: Proof) => ({ height, index, path, signature, statement });

/** Writes amounts as numbers, which JSON.stringify cannot do for a bigint. */
function line(value: object): string {
  const quoted = JSON.stringify(value, (_, item) => (typeof item === "bigint" ? String(item) : item));
  return quoted.replace(/"(paid|amount)":"(-?\d+)"/g, '"$1":$2') + "\n";
}

export async function* audit(
  session: Session,
  options: AuditOptions,
  stream: (after: number) => AsyncGenerator<Ended>,
): AsyncGenerator<string> {
  const { period, before } = await start(session, options);
  yield* bundle(period, before, stream);
}

/** Yields a bundle's lines, given the owner's results that follow any seq. */
export async function* bundle(
  period: Period,
  before: Ended | undefined,
  stream: (after: number) => AsyncGenerator<Ended>,
): AsyncGenerator<string> {
  const ledger = new Ledger(period);
  yield ledger.head;
  let held = before && ledger.note(before); // A liar may have named too early a one.
  for await (const q of ledger.complete ? [] : stream(ledger.seq)) {
    if (q.ended_at < period.from) {
      held = ledger.note(q);
    } else {
      if (held) yield held;
      held = undefined;
      yield ledger.note(q);
    }
    if (ledger.complete) break;
  }
  if (held) yield held;
  yield ledger.total;
}

function start(session: Session, { from = new Date(0), until, ...options }: AuditOptions) {
  const [owner, nonce] = [session.author.app, crypto.randomUUID()];
  const query = new URLSearchParams({ nonce, from: from.toISOString(), until: until?.toISOString() ?? "" });
  const believe = (reply: AuditStart) => {
    const period = session.verifier.period(reply.period.proof);
    if (
      period.owner !== owner ||
      period.nonce !== nonce ||
      +period.from !== +from ||
      +period.until !== +(until ?? period.until)
    )
      throw new BadProofError("the period is not the one that was asked for");
    const before = reply.before && session.verifier.result(reply.before.proof);
    if (before && !(before.owner === owner && before.ended_at < period.from))
      throw new BadProofError("that result is not the owner's, from before the period");
    return { period, before };
  };
  return session.nodes.anywhere({ ...session.reading(`/v1/audit?${query}`), believe }, session.signal(options));
}

/** Shows offline that a bundle is complete, given its lines as they were written. It keeps none of them. */
export async function verifyAudit(
  verifier: Verifier,
  lines: AsyncIterable<string> | Iterable<string>,
): Promise<Audited> {
  let ledger: Ledger | undefined;
  let [number, totalled] = [0, false];
  for await (const text of lines) {
    number++;
    const proof = proofIn(text);
    let expected: string | undefined;
    if (!ledger) {
      ledger = new Ledger(verifier.period(proof));
      expected = ledger.head;
    } else if (!ledger.complete) {
      const q = verifier.result(proof);
      const { owner, from } = ledger.found.period;
      const opens = number === 2 && q.ended_at < from;
      const follows = opens || q.previous === ledger.seq;
      if (follows && q.owner === owner) expected = ledger.note(q);
    } else if (!totalled) {
      [expected, totalled] = [ledger.total, true];
    }
    if (text.trim() !== expected?.trim()) throw new BadProofError(`line ${number} is not what belongs there`);
  }
  if (!ledger || !totalled) throw new BadProofError("the bundle breaks off before its total");
  return ledger.found;
}

function proofIn(text: string): Proof | undefined {
  try {
    return Object.values<{ proof?: Proof }>(JSON.parse(text))[0]?.proof;
  } catch (cause) {
    throw new BadProofError("that is no line of a bundle", { cause });
  }
}
