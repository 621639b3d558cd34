// A claim's history, and folded away beneath it, its rounds.
import { el, set } from "./dom.js";
import { badge, clock, count, day, faint, gist, number, outsideLink, party, sentence, validatorLink } from "./parts.js";

const results = {
  won: side => `The ${side} won the appeal`, lost: side => `The ${side} lost the appeal: the answer stands`,
  lapsed: () => "Nobody won the appeal: it reached no count",
};

export function history(record, statements = []) {
  const quote = request => statements.filter(s => s.request === request).map(s => s.text ? el("blockquote", s.text) : el("p.faint", `Its words are ${s.status}.`));
  const answerOf = appeal => {
    const proposal = record.rounds.findLast(r => (r.appeal ?? 0) === appeal && ["passed", "adjusted"].includes(r.verdict))?.proposal;
    return proposal && el("p", gist(proposal.answer, true), !proposal.answer.inconclusive && faint(` · worth ${number(proposal.award)}`));
  };
  const events = [
    event(record.asked, "plain", `${party(record.app)} ${record.rounds[0]?.verdict === "adjusted" ? "ruled" : "asked"}`, quote(record.request)),
    record.accepted && event(record.accepted, "calm", "An answer was accepted", answerOf(0)),
    record.appeals.map((a, i) => [
      event(a.filed, "warn", `${party(a.app)} appealed, as the ${a.side}`, quote(a.request), a.links?.map(url => el("p.address", outsideLink(url)))),
      a.hold && event(a.hold.since, "warn", "The appeal began to wait for a link that could not be read"),
      a.decided && event(a.decided, "calm", results[a.result](a.side), a.result === "won" && answerOf(i + 1)),
    ]),
    record.status === "final" && event(record.ended, record.paid > 0 ? "good" : "plain", record.paid > 0 ? `Final, and paid ${number(record.paid)}` : "Final"),
    record.status === "undetermined" && event(record.ended, "warn", "Ended with no answer", el("p", sentence(record.reason))),
  ];
  return el("ol.timeline", events.flat(Infinity).filter(Boolean).sort((a, b) => a.at.height - b.at.height).map(({ at, tone, title, body }) =>
    el("li." + tone, el("h3", title, " ", el("time", `${day(at.time)}, ${clock(at.time)}`)), body)));
}

const event = (at, tone, title, ...body) => ({ at, tone, title, body });

const verdicts = {
  open: ["Answering", "plain"], passed: ["Agreed", "good"], split: ["Split", "warn"], short: ["Too few answered alike", "warn"], repeated: ["Read again", "warn"],
};
const dissentsShown = 20;

export const rounds = record => record.rounds.some(r => r.verdict !== "adjusted") && el("details.rounds",
  el("summary", count(record.rounds.length, "round"), " of voting"),
  record.rounds.map(round),
  el("p.faint.legend", ["✓ agrees", "✕ differs", "• has answered", "– no answer", "A round ends once it has enough."].map(key => el("span", key))));

function round(r, i) {
  if (r.verdict === "adjusted") return el("div.round", el("h3", "Round 1"), el("p.faint", "The adjuster gave this answer, and no validator was asked."));
  const decided = r.verdict !== "open", differs = s => decided && s.revealed && !s.agrees;
  const dissents = r.seats.filter(s => differs(s) || s.trouble);
  return el("div.round",
    el("h3", `Round ${i + 1}`, r.appeal && `, on appeal ${r.appeal}`, " ", badge(...verdicts[r.verdict])),
    r.leader < 0 ? el("p.faint", "The validators are being drawn.") : el("p.faint",
      decided && `${r.agreed} agree, of `, `${r.reveals} who answered, of ${count(r.seats.length, "seat")}.`,
      r.verdict === "passed" && ` It needed ${r.bar} of ${r.rung}.`, r.shared && " It shares a hearing that was called for another claim."),
    r.proposal && el("p", validatorLink(r.leader), " led with ", gist(r.proposal.answer)),
    el("ul.seats", r.seats.map(s => seat(s, differs(s)))),
    el("ul.reasons", dissents.slice(0, dissentsShown).map(s =>
      el("li", validatorLink(s.validator), s.trouble ? ` could not answer: ${s.trouble}` : [" read: ", gist(s.answer)]))),
    dissents.length > dissentsShown && el("p.faint", `The downloaded record has the other ${dissents.length - dissentsShown}.`));
}

// A seat is told by its mark as well as its colour.
function seat(s, differs) {
  const [tone, mark, meaning] = s.agrees ? ["good", "✓", "agrees"] : differs ? ["bad", "✕", "differs"]
    : s.commitment ? ["calm", "•", "has answered"] : ["plain", "–", "no answer"];
  return set(el("li.badge." + tone, set(el("span", mark), { role: "img", "aria-label": meaning }), " v" + s.validator), { title: meaning });
}
