// When a policy covers, and how its terms came to be.
import { el } from "./dom.js";
import { now } from "./api.js";
import { date, day, moment, value, words } from "./parts.js";

// Cover that is to take in every incident is dated from the calendar's first days.
export const start = (from, show = day) => !from || from < "0002" ? "any date" : show(from);
export const period = ({ from, until }, show = day) => `${start(from, show)}${until ? " to " + show(until) : " onward"}`;

// The end of cover is not itself covered.
export const lastMoment = until => until && Date.parse(until) - 1;

export const incidentsOf = ({ from, until }) => `an incident that began ${from ? `from ${date(from)} and ` : ""}before ${date(until)}`;

const isAhead = time => Date.parse(time) > now();

// inForce returns the revision whose params the API shows: that of the next moment of cover, or else the last to have taken effect.
export const inForce = revisions => revisions.find(({ covers }) => covers && (!covers.until || isAhead(covers.until)))
  ?? revisions.findLast(r => !isAhead(r.from)) ?? revisions[0];

// booked says of each later revision when it takes effect.
export const booked = revisions => revisions.slice(inForce(revisions).version).filter(r => isAhead(r.from) && (r.covers || r.kind === "cancel"))
  .map(r => `${{ amend: "An amendment", renew: "A renewal", cancel: "A cancellation" }[r.kind]} is booked, as version ${r.version}. It takes effect on ${date(r.from)}.`);

const earlierLosses = {
  offer: "Losses from before the move could then be claimed under either the old terms or the new.",
  keep: "Losses from before the move would still be judged by the old terms.",
  replace: "Losses from before the move would then be judged only by the new terms, which may pay less for them.",
};

export const proposal = ({ template, params, earlier = "offer" }) =>
  `A move to ${template}${params ? `, with ${value(params)},` : ""} waits for the claimant’s consent. ${earlierLosses[earlier]}`;

const kinds = { create: ["Created", "good"], amend: ["Amended", "calm"], renew: ["Renewed", "good"], cancel: ["Cancelled", "bad"] };

const revised = r => ({
  title: `${kinds[r.kind][0]}, as version ${r.version}`, tone: kinds[r.kind][1], at: r.at, params: r.original ?? r.params,
  beside: { end_of_cover: (r.kind === "cancel" ? r.from : r.until) ?? "none" },
  effect: r.covers ? `It judges incidents that begin from ${period(r.covers, moment)}.` : r.kind === "cancel" ? `Cover ends on ${date(r.from)}.` : "It judges no incidents.",
});

const moved = (e, before) => ({
  title: `Moved, as edition ${e.edition}`, tone: "calm", at: e.at, params: e.original, beside: { template: e.template },
  effect: e.withdrawn ? "A later edition has replaced it." : before.withdrawn ? "It replaces the terms below, for earlier incidents too."
    : `Edition ${before.edition} ${e.from === before.until ? "still judges" : "can still be chosen for"} incidents that began before ${moment(before.until)}.`,
});

function changes(before, after) {
  const shown = v => v === undefined ? "its default" : value(v);
  return Object.keys({ ...before, ...after }).filter(name => value(before[name]) !== value(after[name]))
    .map(name => el("p", `${words(name)}: ${shown(before[name])} → `, el("b", shown(after[name]))));
}

// history lists a policy's revisions and moves, the newest first, each with what it changed at the time.
export function history(revisions, editions = []) {
  const steps = revisions.flatMap(r => [revised(r), ...editions.flatMap((e, i) => e.follows === r.version ? moved(e, editions[i - 1]) : [])]);
  let present = { params: steps[0].params, beside: { template: editions[0]?.template, ...steps[0].beside } };
  return el("ol.timeline", steps.map(step => {
    const was = present;
    present = { params: step.params ?? was.params, beside: { ...was.beside, ...step.beside } };
    return el("li." + step.tone, el("h3", step.title + " ", el("time", moment(step.at))), changes(was.beside, present.beside), changes(was.params, present.params), el("p.faint", step.effect));
  }).reverse());
}
