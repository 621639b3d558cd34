// What needs a person.
import { el } from "./dom.js";
import { lazily, now, session } from "./api.js";
import { claimTable, fill, totals } from "./claims.js";
import { badge, countdown, faint, heading, link, moment, number } from "./parts.js";
import { welcome } from "./session.js";
import { sideOf } from "./standing.js";

const shown = 8, searched = 300, minute = 60_000, day = 1440 * minute;
const fromNow = span => new Date(now() + span).toJSON();
const deadline = q => q.windows[sideOf(q)].appealable_until;

// ofOthers reads on without the payers that it has met, so that no payer's claims hide another's. It has a next if it may have left some unread.
async function ofOthers(filter) {
  const questions = [], met = new Set([session.app]);
  let cursor, next;
  do {
    const page = await fill("questions", { ...filter, named: true, except_app: session.app, except_owners: [...met].join() }, cursor, searched);
    questions.push(...page.questions);
    for (const q of page.questions) met.add(q.owner);
    next ??= page.next;
    cursor = page.questions.length > 0 && page.next;
  } while (cursor && met.size <= shown);
  return { questions, next };
}

// Lists come newest first, so to find the soonest among thousands it narrows the span until they fit.
async function closingSoonest(named) {
  const some = new Map();
  let sum;
  for (const span of [day, 60 * minute, 5 * minute]) {
    const end = fromNow(span), filter = { window_ends_before: end };
    const { questions: eitherSides, next } = await (named ? ofOthers(filter) : fill("questions", filter, "", searched));
    const questions = eitherSides.filter(q => Date.parse(deadline(q)) < Date.parse(end));
    sum ??= { count: questions.length, next };
    for (const q of questions) some.set(q.id, q);
    if (!next) break;
  }
  return { sum, next: sum.next, questions: [...some.values()].sort((a, b) => Date.parse(deadline(a)) - Date.parse(deadline(b))) };
}

const ended = ["Ended", q => faint(moment(q.ended_at))];

const all = [
  { title: "Windows about to close", about: "These can be appealed for less than a day more.",
    load: closingSoonest, last: ["Closes in", q => countdown(deadline(q))], more: "open", moreText: "All open" },
  { title: "To retry", about: "These ended unresolved in the last month, and have had no retry or ruling. That is not a denial.",
    filter: () => ({ to_retry: true, ended_after: fromNow(-30 * day) }), last: ended, more: "retry" },
  { title: "To rule on", about: "These ended unresolved in the last year, and await the ruling of their policy’s adjuster.",
    filter: () => ({ to_rule: true, ended_after: fromNow(-366 * day) }), last: ended, more: "rule" },
  { title: "Parked", about: "These wait for pages, models or validators, and go on by themselves when those are back.",
    filter: () => ({ parked: true }), last: ["Gives up in", q => q.parked.until && countdown(q.parked.until)], more: "parked" },
  { title: "Under appeal", about: "These are being heard again. Later claims on their policies wait for them.", filter: () => ({ disputed: true }), more: "disputed" },
];

// Each queue comes by itself, so that a slow one holds up no other.
export function queues() {
  if (!session.token) return welcome();
  return { title: "Queues", view: () => [heading("What needs a person", "Queues"), all.map(queue)] };
}

function payersInTurn(questions) {
  const turns = new Map(), turn = ({ owner }) => turns.set(owner, (turns.get(owner) ?? 0) + 1).get(owner);
  return questions.map(q => [turn(q), q]).sort(([a], [b]) => a - b).map(([, q]) => q);
}

// That filter would also list the claims on any policy that names the reader.
const ownOnly = filter => filter.to_rule ? { ...filter, owner: session.app } : filter;

async function latest(filter, named) {
  if (!named) return fill("questions", ownOnly(filter), "", shown);
  const { questions, next } = await ofOthers(filter);
  return { questions, next, sum: { count: questions.length, next } };
}

// You may have to appeal on any policy that names you. But anyone can make one that does, so those stand apart from your own.
function queue({ title, about, filter, load = named => latest(filter(), named), last, more, moreText = "See all" }) {
  const own = lazily(title, () => load(false)), others = lazily(title + " of others", () => load(true));
  const mine = own?.questions.slice(0, shown) ?? [], theirs = payersInTurn(others?.questions ?? []).slice(0, shown), listed = mine.length + theirs.length, loaded = own && others;
  const sum = own?.sum || mine.length === shown && totals(title + " in all", () => ownOnly(filter())) || { count: mine.length, next: own?.next };
  const unread = sum.next || others?.next, size = number(Number(sum.count) + (others?.sum.count ?? 0)) + (unread ? "+" : "");
  return el("section.card.queue",
    el("div.masthead", el("h2", title, " ", loaded && badge(size, listed ? "warn" : "plain")), (listed > 0 || unread) && link("claims?payer=any&show=" + more, moreText)),
    el("p.faint", listed ? about : !loaded ? "Looking…" : unread ? "There are none among the latest." : "There are none."),
    mine.length > 0 && claimTable(mine, last),
    [...new Set(theirs.map(q => q.owner))].map(payer =>
      el("div", el("h3", `On policies that ${payer} pays, which name you`), claimTable(theirs.filter(q => q.owner === payer), last))));
}
