// What needs a person.
import { el } from "./dom.js";
import { lazily, now, session } from "./api.js";
import { claimTable, fill, totals } from "./claims.js";
import { badge, countdown, faint, heading, link, moment, number } from "./parts.js";
import { welcome } from "./session.js";
import { sideOf } from "./standing.js";

const shown = 8, minute = 60_000, day = 1440 * minute;
const fromNow = span => new Date(now() + span).toJSON();
const deadline = q => q.windows[sideOf(q)].appealable_until;

// You may have to appeal on any policy that names you, whoever pays it and whoever asked.
const closingWithin = span => ({ appealable_before: fromNow(span), named: true });

// Lists come newest first, so to find the soonest among thousands it narrows the span until they fit.
async function closingSoonest() {
  let some = [], sum;
  for (const span of [day, 60 * minute, 5 * minute]) {
    const { questions: eitherSides, next } = await fill("questions", closingWithin(span), "", 300), questions = eitherSides.filter(deadline);
    sum ??= { count: questions.length, next };
    if (questions.length >= shown || !some.length) some = questions;
    else some = [...questions, ...some.filter(q => !questions.some(sooner => sooner.id === q.id))];
    if (!next) break;
  }
  return { sum, next: sum.next, questions: some.sort((a, b) => Date.parse(deadline(a)) - Date.parse(deadline(b))).slice(0, shown) };
}

const all = [
  { title: "Windows about to close", about: "These can be appealed for less than a day more.",
    load: closingSoonest, last: ["Closes in", q => countdown(deadline(q))], more: "open", moreText: "All open" },
  { title: "No answer", about: "These ended undetermined in the last week. That is not a denial: decide each by hand, or ask again.",
    filter: () => ({ status: "undetermined", ended_after: fromNow(-7 * day) }), last: ["Ended", q => faint(moment(q.ended_at))], more: "undetermined" },
  { title: "Parked", about: "These wait for pages, models or validators, and go on by themselves when those are back.",
    filter: () => ({ parked: true }), last: ["Gives up in", q => q.parked.until && countdown(q.parked.until)], more: "parked" },
  { title: "Under appeal", about: "These are being heard again. Later claims on their policies wait for them.", filter: () => ({ disputed: true }), more: "disputed" },
];

// Each queue comes by itself, so that a slow one holds up no other.
export function queues() {
  if (!session.token) return welcome();
  return { title: "Queues", view: () => [heading("What needs a person", "Queues"), all.map(queue)] };
}

function queue({ title, about, filter: wanted, load, last, more, moreText = "See all" }) {
  const filter = () => ({ named: true, ...wanted() });
  const page = lazily(title, load ?? (() => fill("questions", filter(), "", shown))), listed = page?.questions.length ?? 0;
  const sum = page?.sum ?? (listed === shown && lazily(title + " in all", () => totals(filter())));
  const size = sum ? number(sum.count) + (sum.next ? "+" : "") : listed === shown || page?.next ? listed + "+" : String(listed);
  return el("section.card.queue",
    el("div.masthead", el("h2", title, " ", page && badge(size, listed ? "warn" : "plain")), (listed > 0 || page?.next) && link("claims?payer=any&show=" + more, moreText)),
    el("p.faint", !page ? "Looking…" : listed ? about : page.next ? "There are none among the latest." : "There are none."),
    listed > 0 && claimTable(page.questions, last));
}
