// What whoever is signed in may do on a policy.
import { session } from "./api.js";
import { sideOf } from "./standing.js";

const isHolder = app => app.startsWith("holder:");
const asksOn = c => [c.owner, "holder:" + c.holder, ...c.askers ?? []].includes(session.app);

export const isParty = c => asksOn(c) || Boolean(c.appellants?.includes(session.app));
export const mayAsk = c => session.may("ask") && asksOn(c) && !c.quarantined;

// ownWindow is the reader's share of its side's window, if it has one. A holder and the applications
// on its side each have their own appeals, and the API gives their sum.
export function ownWindow(q, c, appeals) {
  if (!q.windows || !isParty(c)) return undefined;
  const side = sideOf(q), whole = q.windows[side], others = [...c.askers ?? [], ...c.appellants ?? []];
  if (side === "payer" || !c.holder || !others.length) return whole;
  const filed = appeals.filter(a => a.side === side), own = filed.filter(a => isHolder(a.app) === isHolder(session.app));
  const left = Math.round((whole.appeals_left + filed.length) / 2) - own.length, free = left > 0 && !own.some(a => a.result === "open");
  return { appeals_left: left, appealable_until: free ? whole.appealable_until : undefined };
}
