// Saves a period's results as a bundle, once this browser has found it complete.

import { el } from "./dom.js";
import { call, query, saveAs, session } from "./api.js";
import { onSubmit, open } from "./dialog.js";
import { count, date, midnight, money, notice } from "./parts.js";
import { theVerifier, verifyCommand } from "./proof.js";

const form = document.querySelector("#audit form"), outcome = document.getElementById("audit-outcome");
const file = "audit.jsonl", mostResults = 100_000; // which a tab can hold

export function openAudit() {
  outcome.replaceChildren();
  open(form);
}

async function* results(verifier, after) {
  for (let read = 0, more = true; more;) {
    const page = await call("events/page?" + query({ after, owner: session.app, types: "question.final,question.undetermined" }));
    yield* page.events.map(event => verifier.result(event.question.proof));
    [after, more, read] = [page.next, page.next !== String(after), read + page.events.length];
    if (read > mostResults) throw new Error("This period has too many results for a browser. Use tallyhall audit.");
    outcome.replaceChildren(el("p.faint", `${count(read, "result")} so far…`));
  }
}

onSubmit(form, async () => {
  outcome.replaceChildren();
  const [verifier, { bundle, verifyAudit }] = [await theVerifier(), await import("./verifier.js")];
  const start = await call("audit?" + query({ from: midnight(form.from.value, 0), until: midnight(form.to.value, 1) }));
  const before = start.before && verifier.result(start.before.proof);
  const lines = await Array.fromAsync(bundle(verifier.period(start.period.proof), before, after => results(verifier, after)));
  const { period, final, undetermined, paid } = await verifyAudit(verifier, lines);
  saveAs(new Blob(lines), file);
  const sums = [...paid].map(([currency, { amount }]) => money(amount, currency)).join(" · ") || "nothing";
  outcome.replaceChildren(
    notice("good", `Proved complete: ${count(final + undetermined, "result")} from ${+period.from ? date(period.from) : "the start"} until ${date(period.until)}. Paid: ${sums}.`),
    el("p.faint", "Anyone can check the file, offline:"), verifyCommand(file));
  return { staysOpen: true };
});
