// The list of claims, which the API calls questions.
import { el, set } from "./dom.js";
import { call, lazily, query as queryOf, session, untilLeft } from "./api.js";
import { amended, button, claimLink, clock, count, empty, faint, figures, heading, input, link, masthead, moment, number, pager, policyLink, select, sums, table, tabs } from "./parts.js";
import { amount, finding, standingBadge } from "./standing.js";

const pageSize = 25;
const mostCalls = 5; // for one page or one sum, each of which a node may cut short

const views = new Map([
  ["", ["All", {}]], ["open", ["Open", { status: "open" }]], ["paid", ["Paid", { paid: true }]],
  ["denied", ["Denied", { outcome: "denied" }]], ["unresolved", ["Unresolved", { outcome: "unresolved" }]],
  ["disputed", ["Under appeal", { disputed: true }]], ["parked", ["Parked", { parked: true }]], ["undetermined", ["No answer", { status: "undetermined" }]],
  ["retry", ["To retry", { to_retry: true }]], ["rule", ["To rule on", { to_rule: true }]],
]);
export const viewTabs = (route, query) => tabs(route, query, Object.fromEntries([...views].map(([show, [label]]) => [show, label])));
export const viewFilter = query => views.get(query.get("show") ?? "")?.[1];

const filterNames = ["policy", "template", "app", "payer", "from", "to"];

// Anyone can make a policy that is public, or that names you. Its claims must not pass for your own.
export const ownApp = () => session.token && !session.app.startsWith("holder:") ? session.app : undefined;

// A holder's claims are all those on its policies, whoever filed them.
export const isHolder = () => Boolean(session.token) && !ownApp();

// filterOf turns the page's query into the API's. Days are the reader's own, and both ends count.
function filterOf(query) {
  const text = name => query.get(name)?.trim(), by = query.get("by") === "ended" ? "ended" : "asked";
  const midnight = (name, daysOn) => {
    const day = new Date(text(name) + "T12:00"); // Where clocks go forward at midnight, a day begins at one.
    day.setDate(day.getDate() + daysOn);
    day.setHours(0);
    return day.toJSON();
  };
  return {
    ...viewFilter(query), contract: text("policy"), template: text("template"), app: text("app"), owner: text("payer") === "all" ? "*" : text("payer") === "any" ? undefined : ownApp(),
    named: isHolder() || text("payer") === "any", [by + "_after"]: midnight("from", 0), [by + "_before"]: midnight("to", 1),
  };
}

const runsBackward = query => new Date(query.get("from") || NaN) > new Date(query.get("to") || NaN);

export const exportPath = query => "questions?" + queryOf({ ...filterOf(query), format: "csv" });

// fill reads on past short pages.
export async function fill(path, filter, cursor, limit = pageSize) {
  const questions = [];
  for (let calls = 0; calls === 0 || cursor && questions.length < limit && calls < mostCalls; calls++) {
    const page = await call(`${path}?${queryOf({ ...filter, cursor, limit: limit - questions.length })}`, untilLeft());
    questions.push(...page.questions);
    cursor = page.next;
  }
  return { questions, next: cursor };
}

async function addUp(filter, request) {
  const sum = { at: Date.now(), currencies: {} };
  const add = (to, some) => { for (const [name, n] of Object.entries(some)) to[name] = (to[name] ?? 0n) + BigInt(n); };
  for (let calls = 0; calls === 0 || sum.next && calls < mostCalls; calls++) {
    const { next, tokens, currencies = {}, ...some } = await call("questions/totals?" + queryOf({ ...filter, cursor: sum.next }), request);
    add(sum, some);
    for (const [code, amounts] of Object.entries(currencies)) add(sum.currencies[code] ??= {}, amounts);
    sum.next = next;
  }
  return sum;
}

let adding = Promise.resolve(); // the last sum in the line

// totals is lazy, and has a next if it has not counted them all. Totals are the dearest thing that
// the desk asks of a node, so they go one at a time, and are abandoned when their page is left.
export const totals = (key, filter) => lazily(key, () => {
  const request = { ...untilLeft(), lengthy: true };
  adding = adding.catch(() => {}).then(() => addUp(filter(), request));
  return adding;
}, Infinity);

// The totals of a large book are seldom counted again, so old ones give their time.
export const countedAt = sum => sum && Date.now() - sum.at > 10_000 ? `, counted at ${clock(sum.at)}` : "";

export const claimTable = (questions, [lastHead, last] = ["Asked", q => faint(moment(q.asked_at))]) =>
  table(["@Claim", "Status", "#Amount", "@Policy", "Finding", lastHead],
    questions.map(q => [claimLink(q), standingBadge(q), amount(q), policyLink(q.contract), finding(q), last(q)]));

export async function claims(_, query) {
  const filter = filterOf(query), filtered = filterNames.filter(name => query.get(name)).length;
  const sum = () => totals("totals", () => filter);
  sum();
  const { questions, next } = await fill("questions", filter, query.get("after"));

  return { title: "Claims", view: () => [
    masthead(heading(!session.token && "Only those on public policies, until you sign in", "Claims"),
      button("button", "export", "Export CSV", { name: "claims.csv" }),
      session.may("ask") && button("button.primary", "ask", "New claim")),
    totalFigures(sum()),
    viewTabs("claims", query),
    filters(query, filtered),
    el("div", questions.length ? claimTable(questions, query.get("by") === "ended" ? ["Ended", q => q.ended_at && faint(moment(q.ended_at))] : undefined)
      : empty(runsBackward(query) ? "These dates run backward, since From is after To. Swap them to see the claims in between."
        : next ? "None among the latest. There are older ones to look through." : query.size ? "No claim matches." : ownApp() ? "There are no claims yet on policies that you pay." : "There are no claims yet.")),
    pager("claims", query, next),
  ] };
}

export const paidIn = t => t ? sums(t, "paid").join(" · ") + (t.next ? "+" : "") : "…";

function totalFigures(t) {
  const show = n => t ? number(n(t)) + (t.next ? "+" : "") : "…";
  return figures(
    ["Claims", show(t => t.count), t ? `${number(t.final)} final${countedAt(t)}` : "counting"],
    ["Paid", paidIn(t), t ? "on final claims" : "counting"],
    ["Open", show(t => t.pending + t.accepted), t ? `${number(t.disputed)} under appeal, ${number(t.parked)} parked` : "counting"],
    ["No answer", show(t => t.undetermined), "for a person to decide"]);
}

const filters = (query, active) => set(el("details.filters",
  el("summary", active ? count(active, "filter") : "Filters"),
  el("form",
    set(el("input"), { type: "hidden", name: "show", value: query.get("show") ?? "" }),
    input(query, "policy", "Policy"), input(query, "template", "Template"), input(query, "app", "Asked by"),
    ownApp() && select(query, "payer", "Paid by", { "": "Us", any: "Anyone, if we are a party", all: "Anyone" }),
    select(query, "by", "Date", { "": "Asked", ended: "Ended" }),
    input(query, "from", "From", { type: "date" }), input(query, "to", "To", { type: "date" }),
    active > 0 && link(amended("claims", query, Object.fromEntries(filterNames.map(name => [name, ""]))), "Clear"))),
{ open: matchMedia("(min-width: 44rem)").matches && "" });
