// Policies, which the API calls contracts, and their watches.
import { el } from "./dom.js";
import { call, part, query as queryOf, session, template, untilLeft } from "./api.js";
import { awaitedConsent } from "./agree.js";
import { countedAt, fill, ownApp, paidIn, totals, viewFilter, viewTabs } from "./claims.js";
import { booked, history, inForce, lastMoment, period, proposal, start } from "./cover.js";
import { badge, button, card, claimLink, count, date, day, empty, faint, fields, figures, gist, heading, input, link, masthead, moment, notice, number, pager, party, policyLink, select, table, tabs } from "./parts.js";
import { amount, finding, standingBadge } from "./standing.js";

const pageSize = 25;
const tones = { active: "good", upcoming: "calm", waiting: "calm", ok: "good", failing: "bad" };
const status = ({ status }) => badge(status === "ok" ? "watching" : status, tones[status]);
// 1h0m0s is 1h, and 48h0m0s is 2 days.
const tidy = duration => duration.replace(/(?<=[hm])0[ms]/g, "").replace(/^(\d+)h$/, (text, hours) => hours % 24 ? text : count(hours / 24, "day"));
// The limit, a cancellation and a move all bear on the cover that is left, so a template's own figure gives way to the API's.
const stateOf = c => ({ ...c.state, ...c.cover_left !== undefined && { cover_left: c.cover_left } });

const find = query => call("contracts?" + queryOf({
  contains: query.get("q")?.trim(), template: query.get("template"), owner: query.get("payer") === "all" && "*", cursor: query.get("after"), limit: pageSize,
}), untilLeft());

export async function policies(_, query) {
  const [{ contracts, next }, { templates }] = await Promise.all([find(query), call("templates?limit=1000")]);
  return { title: "Policies", every: 10_000, view: [
    heading(!session.token && "Only the public ones, until you sign in", "Policies"),
    el("div.filters", el("form",
      input(query, "q", "Policy", { type: "search", placeholder: "Any part of its id" }),
      select(query, "template", "Template", { "": "Any", ...Object.fromEntries(templates.map(t => [t.name, t.name])) }),
      ownApp() && select(query, "payer", "Paid by", { "": "Us", all: "Anyone" }), el("button", "Search"))),
    el("div", contracts.length
      ? table(["@Policy", "Status", "@Template", "Cover", "State"], contracts.map(c =>
        [policyLink(c.id), [status(c), " ", c.watch && status(c.watch)], c.template,
          faint(period({ from: c.covers_from ?? c.cover.from, until: lastMoment(c.cover.until) }), c.lapses && `, with ${count(c.lapses.length, "gap")}`), gist(stateOf(c), true)]))
      : query.size ? empty("No policy matches.")
      : ownApp() ? empty("You pay none. ", link("policies?payer=all", "See all that you may read"), ", or make one with ", el("code", "tallyhall contract create"), ".")
      : empty("There are none that you may read.")),
    pager("policies", query, next),
  ] };
}

export async function policy(id, query) {
  const route = "policies/" + part(id), path = "contracts/" + part(id);
  const [c, rights, { revisions }, { questions, next }] = await Promise.all([
    call(path), call(path + "/rights"), call(path + "/history"), fill("questions", { contract: id, ...viewFilter(query) }, query.get("after"), 10)]);
  const { about } = await template(c.template), end = lastMoment(c.cover.until);
  return { title: c.id, view: () => {
    const sum = totals("totals", () => ({ contract: id })), show = n => sum ? number(n(sum)) + (sum.next ? "+" : "") : "…";
    return [
      masthead(heading(link("policies", "Policies"), [el("bdi", c.id), " ", status(c)]), rights.may_ask && button("button.primary", "ask", "New claim", { policy: id })),
      el("p.question", about),
      el("div", c.quarantined && notice("bad", "The validators have quarantined this policy. They hold its claims, and take no new ones.")),
      el("div", c.needs_move && notice("bad", `Its cover goes on, but its claims get no answer: ${c.needs_move}`)),
      el("div", c.proposed?.holder && notice("bad", `A new key for the holder, ${c.proposed.holder}, waits for the claimant's consent.`)),
      el("div", c.proposed?.move.template && notice("bad", proposal(c.proposed.move))),
      el("div", awaitedConsent(c)),
      el("div", booked(revisions).map(text => notice("calm", text))),
      el("div", c.lapses?.map(gap => notice("warn", `There is no cover from ${period(gap, moment)}.`))),
      figures(
        ["Paid", paidIn(sum), "in all its periods"], ["Claims", show(t => t.count), `${show(t => t.pending + t.accepted)} open${countedAt(sum)}`],
        ["Cover from", start(c.covers_from ?? c.cover.from), c.cover.waiting && `after waiting ${tidy(c.cover.waiting)} from ${start(c.cover.from)}`],
        ["Cover until", end ? day(end) : "No end", `${end ? `through ${date(end)}; ` : ""}version ${inForce(revisions).version}`]),
      card("Claims", viewTabs(route, query),
        el("div", questions.length ? table(["@Claim", "Status", "#Amount", "Finding", "Asked"], questions.map(q =>
          [claimLink(q), standingBadge(q), amount(q), finding(q), faint(moment(q.asked_at))])) : empty("There are none.")),
        pager(route, query, next)),
      el("div.columns.even",
        el("div", card("Terms now", fields({ currency: c.currency, ...c.params })), c.metadata && card("Metadata", fields(c.metadata)), card("Where it stands", fields(stateOf(c))), card("Parties", parties(c), rights.side === "payer" && session.may("manage") && el("p.actions", button("button", "adjuster", c.adjuster ? "Change the adjuster…" : "Name an adjuster…", { policy: id })))),
        el("div", card("Watch", c.watch ? watchFields(c.watch) : empty("It is not watched, so it pays only when someone asks.")),
          card("History", history(revisions, c.editions)))),
    ];
  } };
}

const parties = c => fields({
  payer: c.owner, holder: c.holder && party("holder:" + c.holder), may_ask: c.askers, may_appeal: c.appellants, adjuster: c.adjuster,
  readable_by: c.public ? "anyone" : "these parties only", template: c.template,
});

const watchFields = w => fields({
  status: status(w), trouble: w.trouble, checked_every: tidy(w.every), last_checked: w.checked_at, next_check: w.next_at,
  latest_finding: w.finding && gist(w.finding, true), found: w.found_at,
});

export async function watches(_, query) {
  const { watches, next } = await call("watches?" + queryOf({ failing: query.get("show") === "failing", cursor: query.get("after"), limit: pageSize }));
  const policiesOf = ({ some = [], policies = 0 }) => [some[0] && policyLink(some[0]), policies > 1 && faint(` and ${number(policies - 1)} more`)];
  return { title: "Watches", every: 5000, view: [
    heading("Each checks the news on a schedule, and opens a claim when one would pay", "Watches"),
    tabs("watches", query, { "": "All", failing: "Failing" }),
    el("div", watches.length ? table(["@Policies", "Status", "#Every", "Latest finding", "Last checked", "#Claims"], watches.map(w => [
      policiesOf(w), status(w), tidy(w.every), w.trouble ? el("span.gist", w.trouble) : w.finding ? gist(w.finding, true) : el("span.gist.faint", "nothing yet"),
      w.checked_at && faint(moment(w.checked_at)), number(w.claims ?? 0)]))
      : query.size ? empty("None is failing.") : empty("There are none. ", el("code", "tallyhall contract watch"), " starts one.")),
    pager("watches", query, next),
  ] };
}
