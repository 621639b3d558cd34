// What both sides of a policy must agree on: its adjuster, and the date of a loss. The payer proposes, and each claimant consents.
import { el } from "./dom.js";
import { part, post, session } from "./api.js";
import { onSubmit, open, safeToRepeat } from "./dialog.js";
import { field, valuesIn } from "./form.js";
import { button, claimLink, notice, party, value } from "./parts.js";

const form = document.querySelector("#agree form");
let send;

// show opens the form. moveOf makes the move from what has been typed.
function show(policy, { title, about, action, args = [], moveOf }) {
  const key = "desk/" + crypto.getRandomValues(new Uint32Array(4)).join("-");
  send = () => post(`contracts/${part(policy)}/moves`, key, JSON.stringify(moveOf(valuesIn(form, args))));
  form.querySelector("h2").textContent = title;
  form.querySelector(".primary").textContent = action;
  document.getElementById("agree-fields").replaceChildren(el("p.faint", about), ...args.map(arg => field(arg)));
  open(form);
}

onSubmit(form, async () => {
  await send();
  dispatchEvent(new Event("changed"));
}, safeToRepeat);

const consents = "If the policy has claimants, each of them must then agree.";
const checkTheDate = "If the date is wrong, the loss can be paid twice.";

export const openNaming = policy => show(policy, {
  title: "Name the adjuster", action: "Propose", about: `An adjuster can read this policy, and rule on its unresolved claims. ${consents}`,
  args: [{ name: "adjuster", type: "slug", about: "An enrolled application. Leave it empty to have none" }],
  moveOf: ({ adjuster = "" }) => ({ adjuster, propose: true }),
});

export const openDating = (policy, claim) => show(policy, {
  title: "Sign when the loss began", action: "Sign", about: `A ruling then counts for that date alone, and can be paid beside the policy’s other losses. ${checkTheDate} ${consents}`,
  args: [{ name: "began", type: "text", required: true, about: "A day like 2027-01-04, or a time like 2027-01-04T06:00:00Z" }],
  moveOf: ({ began }) => ({ loss: { claim, began }, propose: true }),
});

export function openConsent(policy, text) {
  const move = JSON.parse(text);
  show(policy, {
    title: "Agree to the payer’s proposal", action: "Agree", moveOf: () => move,
    about: move.loss ? `You sign that the loss began on ${value(move.loss.began)}. ${checkTheDate}`
      : move.adjuster ? `${move.adjuster} will be able to read this policy, and to rule on its unresolved claims.` : "The policy will have no adjuster.",
  });
}

// awaitedConsent shows a policy's proposal, if it is one of these.
export function awaitedConsent({ id, proposed }) {
  const { adjuster, loss } = proposed?.move ?? {};
  if (adjuster === undefined && !loss) return false;
  const mayAgree = proposed.waiting.includes(session.app) && (session.may("manage") || session.app.startsWith("holder:"));
  return notice("warn", "The payer proposes that ",
    loss ? ["the loss behind ", claimLink({ id: loss.claim, key: "a claim" }), ` began on ${value(loss.began)}`] : adjuster ? `${adjuster} be the adjuster` : "there be no adjuster",
    `. That waits for ${proposed.waiting.map(party).join(", ")}. `, mayAgree && button("button.quiet", "consent", "Agree…", { policy: id, move: JSON.stringify(proposed.move) }));
}
