// How a busy client's single asks come to share a signature.
import { BatchRows, type Check, type Prepared } from "./batch.js";
import type { Session } from "./session.js";
import type { Acknowledged } from "./types.js";

/** How soon after the last one an ask must come to be bundled, and how long it then waits for others, in milliseconds. */
const bundlingTime = 10;

interface Gathering {
  rows: BatchRows;
  waiting: number;
  abandoned: AbortController;
  taken: Promise<Map<number, Acknowledged>>;
}

/**
 * Sends a busy client's single asks together, so that every validator checks and stores one signature in place of many.
 *
 * A bundle is only a first try. An ask that gets anything but a receipt from it is then sent alone, so no
 * refusal is ever taken from one. An ask that follows a pause is sent alone at once.
 */
export class Bundler {
  #last = -Infinity;
  #open: Gathering | undefined;

  constructor(
    private readonly session: Session,
    private readonly check: Check,
  ) {}

  /** Takes note of an ask, and says whether it closely follows another. */
  isBusy(): boolean {
    const before = this.#last;
    this.#last = performance.now();
    return this.#last - before < bundlingTime;
  }

  /** Resolves to nothing if the ask is still to be sent. One with a statement always is, since that needs many witnesses. */
  async ask(prepared: Prepared, signal: AbortSignal): Promise<Acknowledged | undefined> {
    if (prepared.request.text_hash || signal.aborted) return undefined;
    const row = this.#open?.rows.add(prepared) ?? this.#begin().rows.add(prepared);
    if (row === undefined) return undefined;
    const gathering = this.#open!;
    let leave = () => {};
    const left = new Promise<undefined>((resolve) => (leave = () => resolve(undefined)));
    signal.addEventListener("abort", leave);
    gathering.waiting++;
    const taken = await Promise.race([gathering.taken, left]);
    signal.removeEventListener("abort", leave);
    if (--gathering.waiting === 0) {
      this.#close(gathering);
      gathering.abandoned.abort();
    }
    return taken?.get(row);
  }

  #begin(): Gathering {
    const [rows, abandoned] = [new BatchRows(this.session), new AbortController()];
    const taken = new Promise((resolve) => setTimeout(resolve, bundlingTime)).then(() => {
      this.#close(gathering);
      return rows.tryOnce(this.check, abandoned.signal);
    });
    const gathering: Gathering = { rows, waiting: 0, abandoned, taken };
    return (this.#open = gathering);
  }

  #close(gathering: Gathering): void {
    if (this.#open === gathering) this.#open = undefined;
  }
}
