import { createParser } from "eventsource-parser";
import { BadProofError, ForkError } from "./errors.js";
import { backoff, pieces, sleep, within, type Nodes } from "./nodes.js";
import type { CallOptions, Ended, ReportedEntry } from "./types.js";
import type { Verifier } from "./verifier.js";

const maxEvent = 64 << 10;

export interface StreamOptions extends CallOptions {
  /** The `seq` of the last question that you have. */
  after?: number;
  /** Hears why the stream left a node. */
  onFailure?(error: unknown, node: string): void;
}

export async function* follow(nodes: Nodes, verifier: Verifier, options: StreamOptions): AsyncGenerator<Ended> {
  let { after = 0 } = options;
  let failures = 0;
  for (const node of nodes.tour()) {
    options.signal?.throwIfAborted();
    const visit = within(options.signal);
    // Heartbeats do not count, since a node that withholds results can send them.
    const leaveIfQuiet = () => setTimeout(visit.end, 3 * nodes.patience);
    let quiet = leaveIfQuiet();
    try {
      const response = await nodes.fetch(`${node}/v1/events?after=${after}`, {
        redirect: "error",
        signal: visit.signal,
      });
      if (!response.ok) throw new Error(`the node answered ${response.status}`);
      for await (const entry of entriesIn(response)) {
        const question = verifier.result(entry.question.proof);
        if (question.seq !== after + 1) throw new BadProofError(`result ${question.seq} does not follow ${after}`);
        [after, failures] = [question.seq, 0];
        clearTimeout(quiet);
        yield question;
        quiet = leaveIfQuiet();
      }
    } catch (error) {
      if (error instanceof ForkError) throw await nodes.raiseAlarm(error);
      if (error instanceof BadProofError) nodes.doubt(node);
      if (!visit.signal.aborted) options.onFailure?.(error, node);
    } finally {
      clearTimeout(quiet);
      visit.end();
    }
    await sleep(backoff(++failures));
  }
}

async function* entriesIn(response: Response): AsyncGenerator<ReportedEntry> {
  const events: string[] = [];
  const parser = createParser({ onEvent: ({ data }) => events.push(data) });
  let unparsed = 0;
  for await (const piece of pieces(response)) {
    parser.feed(piece);
    unparsed = events.length > 0 ? 0 : unparsed + piece.length;
    if (unparsed > maxEvent) throw new Error("an event is too long");
    for (const data of events.splice(0)) yield JSON.parse(data);
  }
}
