// What every page is made of.
import { el, set } from "./dom.js";
import { now, part } from "./api.js";

export const number = n => n.toLocaleString("en");
export const money = (n, currency) => currency ? `${number(n)}\u00a0${currency}` : number(n);

// sums lists what totals have paid, or awarded, in each currency.
export function sums(t, name) {
  const apart = Object.keys(t.currencies).sort().map(code => money(t.currencies[code][name], code));
  return [...t[name] > 0 || !apart.length ? [number(t[name])] : [], ...apart];
}

export const count = (n, one, many = one + "s") => `${number(n)} ${n === 1 ? one : many}`;
export const tokens = t => t && `${number(t.input)} in, ${number(t.output)} out`;
export const words = name => name.replaceAll("_", " ");
export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1);
export const seconds = s => s < 100 ? `${s.toFixed(1)} s` : s < 6000 ? `${Math.round(s / 60)} min` : `${(s / 3600).toFixed(1)} h`;

const dayParts = { day: "numeric", month: "short", year: "numeric" }, clockParts = { hour: "2-digit", minute: "2-digit" };
const format = parts => { const formatter = new Intl.DateTimeFormat("en-GB", parts); return time => formatter.format(new Date(time)); };
export const day = format(dayParts), moment = format({ ...dayParts, ...clockParts }), date = format({ ...dayParts, ...clockParts, timeZoneName: "short" });
export const clock = format({ ...clockParts, second: "2-digit" });

function timeLeft(until) {
  const s = Math.ceil((Date.parse(until) - now()) / 1000), whole = (unit, of = Infinity) => Math.floor(s / unit) % of;
  if (s <= 0) return "a moment";
  if (s >= 86400) return `${whole(86400)} d ${whole(3600, 24)} h`;
  return s >= 3600 ? `${whole(3600)} h ${whole(60, 60)} min` : s >= 60 ? `${whole(60)} min ${s % 60} s` : `${s} s`;
}

export const countdown = until => set(el("time.countdown", timeLeft(until)), { datetime: until, role: "timer", title: date(until) });

// tick moves every countdown on.
export function tick() {
  for (const time of document.querySelectorAll(".countdown")) time.textContent = timeLeft(time.dateTime);
}

export const faint = (...text) => el("span.faint", text);
export const link = (route, ...text) => set(el("a", text), { href: "#/" + route });
export const claimLink = q => link("claims/" + part(q.id), el("bdi", q.key ?? q.id.slice(0, 8)));
export const isOneOff = contract => contract.startsWith("@");
export const policyLink = id => isOneOff(id) ? "One-off" : link("policies/" + part(id), id);
export const validatorLink = v => link("validators/" + v, "v" + v);

// Only a web address becomes a link, since a stranger chose it.
export const outsideLink = url => /^https?:\/\//.test(url)
  ? set(el("a", url.replace(/^https?:\/\//, "")), { href: url, rel: "noreferrer noopener", target: "_blank" }) : el("span", url);

// party names an application, a holder or a watch.
export const party = app => app === "tallyhall:watch" ? "A watch" : app === "tallyhall:review" ? "The network" : app.startsWith("holder:") ? `Holder ${app.slice(7, 15)}` : app;

// A button's action is one of those in app.js, which is handed its data.
export const button = (kind, action, text, data = {}) =>
  set(el(kind, text), Object.fromEntries(Object.entries({ action, ...data }).map(([name, value]) => ["data-" + name, value])));

export const badge = (word, tone = "plain") => el("span.badge." + tone, sentence(word));
export const heading = (above, title, ...below) => el("div.heading", above && el("p.kind", above), el("h1", title), below);
export const masthead = (head, ...buttons) => el("div.masthead", head, el("div.actions", buttons));
export const card = (title, ...body) => el("section.card", title && el("h2", title), body);
export const empty = (...text) => el("p.empty", text);
export const notice = (tone, ...text) => el("p.notice." + tone, text);
export const figures = (...items) => el("dl.figures", items.map(([label, value, note, tone = "plain"]) =>
  el("div." + tone, el("dt", label), el("dd.value", value), el("dd.faint", note))));

// A head that starts with "#" is of numbers, and one with "@" of names that
// others chose, which may be of any length. On a phone, rows fold into cards.
export function table(heads, rows) {
  const cell = (tag, i, content) => el(tag + ({ "#": ".number", "@": ".name" }[heads[i][0]] ?? ""), content);
  const label = i => heads[i].replace(/^[#@]/, "");
  return el("table",
    el("thead", el("tr", heads.map((_, i) => set(cell("th", i, label(i)), { scope: "col" })))),
    el("tbody", rows.map(row => el("tr", row.map((content, i) => set(cell("td", i, content), { "data-label": label(i) }))))));
}

const isTime = v => typeof v === "string" && /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d/.test(v) && !Number.isNaN(Date.parse(v));

// value shows any JSON as text.
export function value(v) {
  if (typeof v === "boolean") return v ? "yes" : "no";
  if (typeof v === "bigint") return number(v);
  if (typeof v === "number") return v.toLocaleString("en", { maximumSignificantDigits: 21 });
  if (Array.isArray(v)) return v.map(value).join("; ");
  if (v && typeof v === "object") return Object.entries(v).map(([name, v]) => `${words(name)} ${value(v)}`).join(", ");
  return isTime(v) ? date(v) : String(v ?? "–");
}

// fields shows an object's JSON values, or elements, by name. It leaves out those that are undefined or empty.
export const fields = object => el("dl.fields", Object.entries(object ?? {}).filter(([, v]) => v !== undefined && v !== "").map(([name, v]) =>
  el("div", el("dt", sentence(words(name))), el("dd", [v].flat().map(item => el("div", item instanceof Node ? item : value(item)))))));

const inconclusive = new Map([["too_early", "not reported yet"], ["sources_conflict", "the sources conflict"]]);

const kindOf = v => isTime(v) ? "time" : typeof v === "string" && /\s/.test(v) ? "prose" : typeof v;
const byInterest = ["number", "bigint", "object", "boolean", "string", "time", "prose"];

// gist is an answer on one line, with its numbers first. In brief, it has times and prose only for want of anything else.
export function gist(answer, brief = false) {
  const rank = ([, v]) => byInterest.indexOf(kindOf(v));
  const shown = Object.entries(answer ?? {}).filter(([, v]) => v !== "").sort((a, b) => rank(a) - rank(b));
  const terse = shown.filter(([, v]) => !["time", "prose"].includes(kindOf(v)));
  return el("span.gist", inconclusive.get(answer?.inconclusive) ?? (brief && terse.length ? terse : shown).map(([name, v], i) =>
    [i > 0 && faint(" · "), faint(words(name), " "), el("bdi", brief && isTime(v) ? day(v) : value(v))]));
}

// amended returns a route with some of its query changed, at the first page unless that is among the changes.
export function amended(route, query, changes) {
  const to = new URLSearchParams(Object.entries({ ...Object.fromEntries(query), after: "", ...changes }).filter(([, v]) => v));
  return to.size ? `${route}?${to}` : route;
}

export const pager = (route, query, next) => (next || query.has("after")) && el("p.actions.pager",
  query.has("after") && link(amended(route, query, {}), "← First page"), next && link(amended(route, query, { after: next }), "Next page →"));

export const tabs = (route, query, choices) => set(el("nav.tabs", Object.entries(choices).map(([show, label]) =>
  set(link(amended(route, query, { show }), label), { "data-action": "tab", "data-show": show, "aria-current": show === (query.get("show") ?? "") }))), { "aria-label": "Show" });

// input and select are filters, whose values are those of the query's parameters of the same names.
export const input = (query, name, label, attributes) =>
  el("label", label, set(el("input"), { name, value: query.get(name) ?? "", autocomplete: "off", autocapitalize: "off", maxlength: 128, ...attributes }));

export const select = (query, name, label, choices) => el("label", label, set(el("select",
  Object.entries(choices).map(([value, text]) => set(el("option", text), { value, selected: value === query.get(name) && "" }))), { name }));
