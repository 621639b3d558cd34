// Has over a third of the nodes bear out each streamed result, since one that a recovery gave up still has its proof.
import { RefusedError } from "./errors.js";
import { Witnesses } from "./nodes.js";
import { read } from "./reading.js";
import { pageSize, type Session } from "./session.js";
import type { CallOptions, Ended } from "./types.js";
import { hasEnded } from "./verifier.js";

/** How long a page bears out its results. A reader may pause through a recovery. */
const pagesLast = 10_000;

/** No seq is used twice, so it is enough that they list it. Their pages bear out those that follow it too. */
export class Standing {
  /** The seqs in each node's latest page. */
  readonly #listed = new Map<string, Set<number>>();
  #listedAt = 0;

  constructor(
    private readonly session: Session,
    private readonly filter: { contract: string; owner: string },
    private readonly options: CallOptions,
  ) {}

  async confirm({ id, seq }: Ended, after: string): Promise<void> {
    if (Date.now() - this.#listedAt > pagesLast) {
      this.#listed.clear();
      this.#listedAt = Date.now();
    }
    try {
      if (!this.#isListed(seq)) await this.#list(seq, after);
      if (this.#isListed(seq)) return;
      const { question } = await read(this.session, id, {}, this.options); // Their pages may end before it.
      if (hasEnded(question) && question.seq === seq) return;
    } catch (error) {
      if (!(error instanceof RefusedError)) throw error; // A refusal is not that of the node which streams.
    }
    throw new Error(`the other nodes do not bear out result ${seq}`);
  }

  #isListed(seq: number): boolean {
    const needed = new Witnesses(this.session.nodes.urls.length).beyondLiars;
    return needed === 1 || [...this.#listed.values()].filter((seqs) => seqs.has(seq)).length >= needed;
  }

  /** Asks nodes for the results after the cursor, until enough agree on whether seq is among them. */
  async #list(seq: number, after: string): Promise<void> {
    const { session } = this;
    const query = new URLSearchParams({ ...this.filter, after, types: "question.final,question.undetermined" });
    const believe = ({ events }: { events: { seq: number }[] }, node: string) => {
      const seqs = events.slice(0, pageSize).map((event) => Number(event.seq));
      this.#listed.set(node, new Set(seqs));
      return seqs.includes(seq);
    };
    const call = {
      ...session.reading(`/v1/events/page?${query}`),
      believe,
      word: String,
      patient: true,
      hurried: true,
    };
    await session.nodes.anywhere(call, session.signal(this.options));
  }
}
