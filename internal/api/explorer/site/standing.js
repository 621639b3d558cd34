// Where a claim stands, in the words and colours that every page uses.
import { el } from "./dom.js";
import { session } from "./api.js";
import { badge, faint, gist, isOneOff, money } from "./parts.js";

export const isAdjusted = q => q.note?.split(",").includes("adjusted") ?? false;

export function standing(q) {
  const is = (label, tone) => ({ label, tone }), unsettled = q.answer?.inconclusive;
  if (q.status === "undetermined") return is("No answer", "warn");
  if (q.parked) return is("Parked", "warn");
  if (q.disputed) return is("Under appeal", "warn");
  if (q.status === "pending") return is("Being judged", "plain");
  if (unsettled && !(q.paid > 0)) return is(unsettled === "sources_conflict" ? "Sources conflict" : "Too early", "later");
  if (isOneOff(q.contract) && q.outcome !== "unresolved") return q.status === "final" ? is("Answered", "good") : is("Answered, not final", "calm");
  if (q.status === "accepted") return is(q.award > 0 ? "Awarded, not final" : "No award, not final", "calm");
  if (q.outcome === "unresolved") return is(q.paid > 0 ? "Partly paid, unresolved" : "Unresolved", "later");
  return q.outcome === "denied" ? is("Denied", "bad") : q.paid > 0 ? is("Paid", "good") : is("Nothing due", "plain");
}

export const sideOf = q => q.owner === session.app ? "payer" : "claimant";

export const standingBadge = q => badge(standing(q).label, standing(q).tone);

// amount is what was paid, or faintly what has been awarded so far. An unresolved claim has none, not even 0.
export const amount = q => q.paid > 0 ? el("b", money(q.paid, q.currency)) : !q.answer || q.answer.inconclusive || q.outcome === "unresolved" || isOneOff(q.contract) ? "" : faint(money(q.status === "final" ? 0 : q.award, q.currency));

export function finding(q) {
  const trouble = q.reason ?? q.parked?.detail;
  return trouble ? el("span.gist", trouble) : q.answer ? [isAdjusted(q) && faint("ruled: "), gist(q.answer, true)] : el("span.gist.faint", "validators are reading the sources");
}
