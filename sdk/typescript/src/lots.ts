// Large requests share the client's uplink. If too many go at once, each is cut off before any has arrived.
import { replyLimit } from "./nodes.js";

const quick = replyLimit / 10; // One that is done so soon makes room for another.
const slow = 4 * quick; // One that takes so long halves the room.

/**
 * Begins with one lot at a time, and goes up to `most` while they are quick.
 * It starts no more after a failure, and lets those under way end, so that their fate is known.
 */
export async function eachLot<Lot>(
  lots: Iterable<Lot>,
  most: number,
  signal: AbortSignal,
  send: (lot: Lot, signal: AbortSignal) => Promise<void>,
): Promise<void> {
  const open = new Set<Promise<unknown>>();
  const failures: unknown[] = [];
  let room = 1;
  const timed = async (lot: Lot) => {
    const began = Date.now();
    await send(lot, AbortSignal.any([signal])); // Node warns of a signal with over ten listeners.
    const took = Date.now() - began;
    if (took < quick) room = Math.min(room + 1, most);
    else if (took > slow) room = Math.max(room >> 1, 1);
  };
  try {
    for (const lot of lots) {
      while (open.size >= room) await Promise.race(open);
      if (failures.length > 0) break;
      const sent: Promise<unknown> = timed(lot)
        .catch((error) => failures.push(error))
        .finally(() => open.delete(sent));
      open.add(sent);
    }
  } finally {
    await Promise.all(open);
  }
  if (failures.length > 0) throw failures[0];
}
