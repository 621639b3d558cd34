// Tells a record round by round. Times are the hall's, counted from the submission.
import { el, set } from "./dom.js";
import { count, faint, gist, number, seconds, sentence, tone, validatorLink, words } from "./parts.js";

const endings = {
  leader_silent: "the leader proposed nothing in time",
  bad_proposal: "the contract could make no award of the proposal",
  rejected: "the committee did not pass the proposal",
  overturned: "the answer was overturned",
  sources_moved: "the sources changed under the leader, so they are read afresh",
  marginal: "many of the committee only just disagreed, so another leader tries",
  outage: "the validators could not work",
};

const verdicts = {
  open: "is voting", passed: "agrees with the answer", fell: "rejects the answer", split: "is split",
  lapsed: "could not finish", moot: "was overtaken by events",
};
const bodies = { committee: "The committee", audit: "The audit", appeal: "The appeal committee" };
const dissentsShown = 4;

export function timeline(record) {
  const events = [
    event(record.asked, "plain", `${record.app} asks`),
    record.rounds.map((r, i) => round(r, record.rounds.length > 1 && i + 1)),
    record.status === "final" && event(record.ended, "good", `Final, and paid ${number(record.paid)}`),
    record.status === "undetermined" && event(record.ended, "bad", "Undetermined", el("p", sentence(record.reason))),
  ];
  return [el("ol.timeline", events.flat(2).filter(Boolean).map(({ at, tone, title, body }) => el("li." + tone,
    el("time", at && seconds((at.clock_ns - record.asked.clock_ns) / 1e9)), el("div", el("h3", title), body)))),
    el("p.faint.legend", ["✓ for", "✕ against", "• voted, not revealed", "– no vote", "A ballot ends once it has enough."].map(key => el("span", key)))];
}

const event = (at, tone, title, ...body) => ({ at, tone, title, body });

function round(r, nth) {
  const p = r.proposal, leader = [nth && faint(`Round ${nth} · `), validatorLink(r.leader)];
  const later = !p ? [] : [
    ...(r.appeals ?? []).map(a => event(a.filed, "warn", `${a.app} appeals`)),
    ...r.ballots.map(ballot),
    r.accepted && event(r.accepted, "calm", "Accepted, and open to appeal"),
  ].filter(Boolean).sort((a, b) => (a.at?.height ?? Number.MAX_VALUE) - (b.at?.height ?? Number.MAX_VALUE));
  return [
    p ? event(p.at, "plain", [leader, ` proposes an answer worth ${number(p.award)}`], el("p", gist(p.answer)), p.evidence.map(passage))
      : event(r.began, r.end ? "plain" : "live", [leader, r.end ? " is drawn to lead" : " is reading the sources"]),
    ...later,
    r.end && event(null, "bad", sentence(endings[r.end] ?? words(r.end)), r.detail && el("p.faint", sentence(r.detail))),
  ];
}

function passage(e) {
  const address = /^https?:\/\//.test(e.url) && set(el("a", e.url.replace(/^https?:\/\//, "")), { href: e.url, rel: "noreferrer noopener", target: "_blank" });
  return el("figure.passage", el("blockquote", e.passage), el("figcaption", address || `source ${e.source}`));
}

function ballot(b) {
  if (!b.seats.length && b.verdict === "open") return event(null, "live", `${bodies[b.kind]} is being drawn`);
  const agree = b.seats.filter(s => s.vote === "agree").length, against = b.seats.filter(s => s.vote && s.vote !== "agree");
  const reasons = [...against, ...b.seats.filter(s => !s.vote && s.trouble)].map(s => el("li", validatorLink(s.validator), " ", grounds(s)));
  return event(b.decided, b.verdict === "open" ? "live" : tone(b.verdict), `${bodies[b.kind]} ${verdicts[b.verdict]}`,
    el("p", el("b", agree), " for and ", el("b", against.length), ` against, of ${count(b.seats.length, "seat")}`, faint(bar(b))),
    el("ul.seats", b.seats.map(seat)),
    el("ul.reasons", reasons.slice(0, dissentsShown)),
    reasons.length > dissentsShown && el("details", el("summary", `${reasons.length - dissentsShown} more`), el("ul.reasons", reasons.slice(dissentsShown))));
}

// bar says what the deciding rung asked for.
function bar(b) {
  const rung = b.ladder.find(rung => rung.seats === b.rung);
  return rung && { passed: ` · it needed ${rung.pass} of ${rung.seats}`, fell: ` · ${rung.fall} against were enough` }[b.verdict];
}

// A vote is told by its mark as well as its colour.
function seat(s) {
  const [tone, mark, meaning] = s.vote === "agree" ? ["good", "✓", "for"] : s.vote ? ["bad", "✕", "against"]
    : s.commitment ? ["calm", "•", "voted in secret, not revealed"] : ["plain", "–", "no vote"];
  return set(el("li.badge." + tone, set(el("span", mark), { role: "img", "aria-label": meaning }), " v" + s.validator), { title: meaning });
}

function grounds(s) {
  if (!s.vote) return `could not vote: ${s.trouble}`;
  return [s.vote === "moved" ? "saw the sources change" : "differs",
    s.dissent && [s.vote === "moved" && ", and differs", " on ", el("b", words(s.dissent.field)), s.dissent.answer && [", having read: ", gist(s.dissent.answer)]]];
}
