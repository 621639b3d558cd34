// A question's page. `tallyhall explain` tells the same story: see internal/cli/explain.
import { el, set } from "./dom.js";
import { call, part, send } from "./api.js";
import { badge, button, card, count, date, empty, faint, fields, figures, gist, heading, notice, number, policyLink, questionLink, seconds, sentence, standing } from "./parts.js";
import { timeline } from "./timeline.js";

export async function question(id) {
  const path = "questions/" + part(id);
  const [q, record] = await Promise.all([call(path), call(path + "/record").catch(error => {
    if (error.status !== 410) throw error; // The votes have expired, and the result has not.
  })]);
  const ended = Boolean(q.proof), written = q.statement_hash || record?.appeals.some(a => a.reason_hash);
  const texts = written && await call(path + "/statements").catch(() => {}); // Only a party may read them.

  return { title: `Claim ${q.id.slice(0, 8)}`, still: ended && (!record || record.ended), view: [
    heading(["Claim on ", policyLink(q.contract)], [headline(q), " ", badge(standing(q))], el("p.faint", el("code", q.id))),
    set(el("div", outlook(q)), { role: "status" }),
    figures(
      ["Award", q.answer ? number(q.award) : "–", "what the answer is worth"],
      ["Paid", ended ? number(q.paid) : "–", !ended ? "nothing until it is final" : q.paid < q.award ? "less than the award, as the policy settled it" : "from the policy"],
      ["Position", q.position ?? "–", "in the policy’s order"],
      record?.ended ? ["Wait", seconds((record.ended.clock_ns - record.asked.clock_ns) / 1e9), "in " + count(q.rounds, "round")]
        : ["Rounds", q.rounds, "each a hearing of its own"]),
    el("div.columns.story",
      el("div.side",
        card(ended ? "The answer" : "The answer so far", answer(q),
          !ended && el("p.actions", set(button("button.primary", "appeal", "Appeal…"), q.appealable ? {} : { disabled: "" }), faint(appealNote(q)))),
        record && card("The claim", fields({ asked_by: record.app, asked_at: date(record.asked.time) }), fields(record.args)),
        ended && proof(q, record && path)),
      card("What happened", record ? timeline(record, texts?.statements) : empty("This node no longer keeps the votes. The result and its proof are kept for good."))),
  ] };
}

// A plain link could not carry the token.
export async function download(id) {
  const file = URL.createObjectURL(await (await send(`questions/${part(id)}/export`)).blob());
  set(el("a"), { href: file, download: `claim-${id.slice(0, 8)}.json` }).click();
  URL.revokeObjectURL(file);
}

function headline(q) {
  if (q.status === "final") return q.paid ? `Paid ${number(q.paid)}` : "Nothing to pay";
  if (q.status === "undetermined") return "No answer";
  if (q.status === "pending") return "Being judged";
  return q.disputed ? "Being heard again" : "Not final yet";
}

const answer = q => !q.answer ? empty(q.reason ? "There will never be one." : "None has passed its count.")
  : q.answer.inconclusive ? el("p", gist(q.answer)) : fields(q.answer);

const appealNote = q => q.appealable ? `The window is open until ${date(q.appealable_until)}.` : q.status === "pending" ? "Possible once an answer is accepted."
  : q.disputed ? "Possible once this appeal is decided." : "The window has closed.";

function outlook(q) {
  const ahead = q.waits_behind;
  return [
    q.reason && notice("bad", sentence(q.reason), ". This is not a denial: nothing was decided, and the claim can be made again."),
    q.parked && notice("warn", `It is parked because ${q.parked.detail}. It goes on by itself.`),
    ahead && notice(ahead.disputed ? "warn" : "calm", "It waits behind ", questionLink(ahead.id), ahead.position && `, at position ${ahead.position}`,
      ahead.disputed ? ", which is disputed." : ".", " A policy settles its claims in order, since each draws on the cover that the others leave."),
  ];
}

const proof = (q, path) => card("The proof",
  el("p", `A majority of the validators sealed this result at height ${number(q.proof.height)}.`),
  path && [
    el("p.actions", button("button", "download", "Download the record")),
    el("p.faint", "Anyone can check it offline, votes included: ", el("code", `tallyhall verify claim-${q.id.slice(0, 8)}.json`))]);
