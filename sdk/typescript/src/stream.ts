import { createParser, type EventSourceMessage } from "eventsource-parser";
import { BadProofError, ForkError, RefusedError } from "./errors.js";
import { backoff, pieces, problemIn, readBounded, Refusals, sleep, within, type Nodes } from "./nodes.js";
import type { Signer } from "./signing.js";
import type { CallOptions, Event } from "./types.js";
import type { Verifier } from "./verifier.js";

const maxEvent = 256 << 10;

interface FollowOptions extends CallOptions {
  /** Hears why the stream left a node. */
  onFailure?(error: unknown, node: string): void;
}

export interface StreamOptions extends FollowOptions {
  /** The `seq` of the last result that you have. */
  after?: number;
}

export interface EventOptions extends FollowOptions {
  /** The `id` of the last event that you have, or "now". */
  after?: string;
  types?: Event["type"][];
  contract?: string;
  owner?: string;
}

/** Follows events from one node after another. If check throws, the node is left. */
export async function* follow(
  { nodes, verifier, signer }: { nodes: Nodes; verifier: Verifier; signer?: Signer },
  options: EventOptions,
  check?: (event: Event) => void,
): AsyncGenerator<Event> {
  let { after = "0" } = options;
  const { types = [], contract = "", owner = "" } = options;
  let [failures, refusals] = [0, new Refusals(nodes.urls.length)];
  for (const node of nodes.tour()) {
    options.signal?.throwIfAborted();
    const visit = within(options.signal);
    // Heartbeats do not count, since a node that withholds results can send them.
    const leaveIfQuiet = () => setTimeout(visit.end, 3 * nodes.patience);
    let quiet = leaveIfQuiet();
    try {
      const target = `/v1/events?${new URLSearchParams({ after, types: types.join(), contract, owner })}`;
      const headers = signer?.call("GET", target);
      const response = await nodes.fetch(node + target, { headers, redirect: "error", signal: visit.signal });
      if (!response.ok) throw new RefusedError(problemIn(await readBounded(response), response));
      refusals = new Refusals(nodes.urls.length);
      for await (const { id, data } of messagesIn(response)) {
        if (after === "now" && id) after = id; // The next node must begin where this one did.
        if (!data) continue;
        const event = verifier.event(JSON.parse(data));
        check?.(event);
        [after, failures] = [event.id, 0];
        clearTimeout(quiet);
        yield event;
        quiet = leaveIfQuiet();
      }
    } catch (error) {
      if (error instanceof ForkError) throw await nodes.raiseAlarm(error);
      if (error instanceof RefusedError && error.problem.status !== 429 && refusals.settled(error.problem, node))
        throw error;
      if (error instanceof BadProofError) nodes.doubt(node);
      if (!visit.signal.aborted) options.onFailure?.(error, node);
    } finally {
      clearTimeout(quiet);
      visit.end();
    }
    await sleep(backoff(++failures));
  }
}

async function* messagesIn(response: Response): AsyncGenerator<EventSourceMessage> {
  const messages: EventSourceMessage[] = [];
  const parser = createParser({ onEvent: (message) => messages.push(message) });
  let unparsed = 0;
  for await (const piece of pieces(response)) {
    const heartbeat = /^id: (\S+)\n\n/.exec(piece); // which the parser takes for no message
    if (heartbeat) messages.push({ id: heartbeat[1], data: "" });
    parser.feed(piece);
    unparsed = messages.length > 0 ? 0 : unparsed + piece.length;
    if (unparsed > maxEvent) throw new Error("an event is too long");
    yield* messages.splice(0);
  }
}
