// Tells a record round by round. Times are the network's, counted from the submission.
import { el, set } from "./dom.js";
import { count, faint, gist, number, seconds, sentence, tone, validatorLink } from "./parts.js";

const verdicts = {
  open: "The validators are answering", passed: "The validators agree", split: "The validators are split",
  short: "Too few agree", repeated: "Too few agree, so they read again",
};
const results = {
  won: side => `The ${side} won the appeal: this answer replaces the one before`,
  lost: side => `The ${side} lost the appeal: the answer stands`,
  lapsed: () => "Nobody won the appeal: it reached no count",
};
const dissentsShown = 4;

export function timeline(record, statements = []) {
  const quote = request => statements.filter(s => s.request === request).map(s => s.text ? el("blockquote", s.text) : faint(`Its words are ${s.status}.`));
  const rounds = appeal => record.rounds.map((r, i) => (r.appeal ?? 0) === appeal && round(r, record.rounds.length > 1 && i + 1));
  const events = [
    event(record.asked, "plain", `${record.app} asks`, quote(record.request)),
    rounds(0),
    record.accepted && event(record.accepted, "calm", "Accepted, and open to appeal"),
    record.appeals.map((a, i) => [
      event(a.filed, "warn", `${a.app} appeals, as the ${a.side}`, quote(a.request)),
      rounds(i + 1),
      a.decided && event(a.decided, a.result === "won" ? "warn" : "calm", results[a.result](a.side)),
    ]),
    record.status === "final" && event(record.ended, "good", `Final, and paid ${number(record.paid)}`),
    record.status === "undetermined" && event(record.ended, "bad", "Undetermined", el("p", sentence(record.reason))),
  ];
  return [el("ol.timeline", events.flat(Infinity).filter(Boolean).map(({ at, tone, title, body }) => el("li." + tone,
    el("time", at && seconds((at.clock_ns - record.asked.clock_ns) / 1e9)), el("div", el("h3", title), body)))),
    el("p.faint.legend", ["✓ agrees", "✕ differs", "• has answered", "– no answer", "A hearing ends once it has enough."].map(key => el("span", key)))];
}

const event = (at, tone, title, ...body) => ({ at, tone, title, body });

function round(r, nth) {
  if (r.leader < 0) return event(null, "live", "The validators are being drawn");
  const p = r.proposal, leader = [nth && faint(`Round ${nth} · `), validatorLink(r.leader)];
  return [
    p && event(null, "plain", [leader, ` proposes an answer worth ${number(p.award)}`], el("p", gist(p.answer)), r.evidence.map(passage)),
    hearing(r),
  ];
}

function passage(e) {
  const address = /^https?:\/\//.test(e.url) && set(el("a", e.url.replace(/^https?:\/\//, "")), { href: e.url, rel: "noreferrer noopener", target: "_blank" });
  return el("figure.passage", el("blockquote", e.passage), el("figcaption", address || `source ${e.source}`));
}

function hearing(r) {
  const decided = r.verdict !== "open", differs = s => decided && s.revealed && !s.agrees;
  const reasons = r.seats.filter(s => differs(s) || s.trouble).map(s =>
    el("li", validatorLink(s.validator), s.trouble ? ` could not answer: ${s.trouble}` : [" read: ", gist(s.answer)]));
  return event(r.decided, decided ? tone(r.verdict) : "live", verdicts[r.verdict],
    el("p", decided && [el("b", r.agreed), " agree, of "], el("b", r.reveals), ` who answered, of ${count(r.seats.length, "seat")}`,
      r.verdict === "passed" && faint(` · it needed ${r.bar} of ${r.rung}`)),
    el("ul.seats", r.seats.map(s => seat(s, differs(s)))),
    el("ul.reasons", reasons.slice(0, dissentsShown)),
    reasons.length > dissentsShown && el("details", el("summary", `${reasons.length - dissentsShown} more`), el("ul.reasons", reasons.slice(dissentsShown))));
}

// A seat is told by its mark as well as its colour.
function seat(s, differs) {
  const [tone, mark, meaning] = s.agrees ? ["good", "✓", "agrees"] : differs ? ["bad", "✕", "differs"]
    : s.commitment ? ["calm", "•", "has answered"] : ["plain", "–", "no answer"];
  return set(el("li.badge." + tone, set(el("span", mark), { role: "img", "aria-label": meaning }), " v" + s.validator), { title: meaning });
}
