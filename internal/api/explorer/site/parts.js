// What every page is made of.
import { el, set } from "./dom.js";
import { part } from "./api.js";

export const number = n => n.toLocaleString("en");
export const count = (n, one, many = one + "s") => `${number(n)} ${n === 1 ? one : many}`;
export const words = name => name.replaceAll("_", " ");
export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1);
export const seconds = s => s < 100 ? `${s.toFixed(1)} s` : s < 6000 ? `${Math.round(s / 60)} min` : `${(s / 3600).toFixed(1)} h`;
export const date = time => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });

export const faint = (...text) => el("span.faint", text);
export const link = (route, ...text) => set(el("a", text), { href: "#/" + route });
export const questionLink = id => link("questions/" + part(id), el("code", id.slice(0, 8)));
export const policyLink = id => link("policies/" + part(id), id);
export const validatorLink = v => link("validators/" + v, "v" + v);
export const button = (kind, action, text) => set(el(kind, text), { "data-action": action });

const tones = {
  final: "good", passed: "good", serving: "good", accepted: "calm",
  disputed: "warn", split: "warn", absent: "warn", troubled: "warn", repeated: "warn",
  undetermined: "bad", short: "bad", benched: "bad",
};
export const tone = word => Object.hasOwn(tones, word) ? tones[word] : "plain";
export const badge = word => el("span.badge." + tone(word), word);
export const standing = q => q.disputed ? "disputed" : q.status;

export const heading = (kind, title, ...below) => el("div.heading", el("p.kind", kind), el("h1", title), below);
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

// value shows any JSON as text.
export function value(v) {
  if (typeof v === "boolean") return v ? "yes" : "no";
  if (typeof v === "bigint") return number(v);
  if (typeof v === "number") return v.toLocaleString("en", { maximumSignificantDigits: 21 });
  if (Array.isArray(v)) return v.map(value).join("; ");
  if (v && typeof v === "object") return Object.entries(v).map(([name, v]) => `${words(name)} ${value(v)}`).join(", ");
  return String(v ?? "–");
}

export const fields = object => el("dl.fields", Object.entries(object ?? {}).map(([name, v]) =>
  el("div", el("dt", words(name)), el("dd", Array.isArray(v) ? v.map(item => el("div", value(item))) : value(v)))));

const inconclusive = { too_early: "too early to say", sources_conflict: "the sources conflict" };

// gist is an answer on one line.
export const gist = answer => el("span.gist", answer?.inconclusive ? inconclusive[answer.inconclusive] :
  Object.entries(answer ?? {}).map(([name, v]) => [faint(words(name), " "), el("bdi", value(v)), "\u2003"]));

export const outcome = q => q.reason ? el("span.gist", q.reason) : q.answer ? gist(q.answer) : faint(`being judged, in round ${q.rounds}`);

// pager links to a list's next page, and back to its first.
export function pager(route, query, next) {
  const at = cursor => {
    const to = new URLSearchParams(query);
    cursor ? to.set("after", cursor) : to.delete("after");
    return `${route}?${to}`;
  };
  return (next || query.has("after")) && el("p.actions", query.has("after") && link(at(), "← First page"), next && link(at(next), "Next page →"));
}

export const tabs = (route, current, choices) => set(el("nav.tabs", choices.map(([query, label]) =>
  set(link(query ? `${route}?show=${query}` : route, label), { "aria-current": query === (current ?? "") }))), { "aria-label": "Show" });
