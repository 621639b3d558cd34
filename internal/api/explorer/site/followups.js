// What is done about a claim that got no answer: a retry, or its adjuster's ruling.
import { el, set } from "./dom.js";
import { call, part, post, query, session, template } from "./api.js";
import { field, valuesIn } from "./ask.js";
import { dialog, onSubmit, open, safeToRepeat } from "./dialog.js";
import { button, claimLink, count, notice } from "./parts.js";

const batchSize = 500;
const mayLackAnswer = q => q.status === "undetermined" || q.status === "final" && Boolean(q.answer.inconclusive || /across_threshold|not_worked_out/.test(q.note));

// followUps returns those of a claim, with whether the reader is its policy's adjuster.
export async function followUps(q) {
  if (!mayLackAnswer(q)) return {};
  const [found, policy] = await Promise.all([call(`questions/${part(q.id)}/follow-ups`), call("contracts/" + part(q.contract))].map(read => read.catch(() => ({}))));
  return { ...found, isAdjuster: Boolean(session.app) && policy.adjuster === session.app };
}

export const followUpButtons = (q, found) => session.may("ask") && [
  found.isAdjuster && !found.ruling && button("button.primary", "rule", "Rule on it…", { claim: q.id }),
  found.unresolved && (!found.isAdjuster || q.owner === session.app) && button("button.primary", "retry", "Retry…", { claim: q.id, policy: q.contract }),
];

export const followUpNotices = (q, found) => [
  q.retry_of && notice("calm", "This is a retry of ", claimLink({ id: q.retry_of, key: "an earlier claim" }), ", and is judged as of when that was first made."),
  q.ruling_of && notice("calm", "This is the adjuster’s ruling on ", claimLink({ id: q.ruling_of, key: "an earlier claim" }), ". ",
    /adjusted/.test(q.note) ? "Its answer is the adjuster’s word, and not the validators’." : "An appeal has overturned the adjuster’s answer."),
  found.retry && notice("calm", "It has been ", claimLink({ id: found.retry, key: "retried" }), "."),
  found.ruling && notice("calm", "The adjuster has ", claimLink({ id: found.ruling, key: "ruled on it" }), "."),
];

// ownArgs leaves out those that tie a claim to another, which the notices tell.
export const ownArgs = q => Object.fromEntries(Object.entries(q.args).filter(([name]) => !name.startsWith("@") || name === "@edition"));

const howMany = el("p");
const retryForm = dialog("retry", "Ask again", "Retry", howMany,
  el("p.faint", "Validators will read the sources that each policy has now, and judge its claim as of when that was first made. No claim is retried twice."));
let toRetry;

// openRetry offers to retry some claims, each with its id and contract.
export function openRetry(claims) {
  toRetry = claims;
  howMany.textContent = `This retries ${count(claims.length, "claim")}.`;
  open(retryForm);
}

export async function openRetryAll(filter) {
  const claims = [];
  for (let page = {}; page.next || !page.questions; claims.push(...page.questions)) {
    page = await call("questions?" + query({ ...filter, unresolved: true, limit: 1000, cursor: page.next }));
  }
  openRetry(claims.reverse());
}

onSubmit(retryForm, async () => {
  const results = [];
  while (results.length < toRetry.length) {
    const questions = toRetry.slice(results.length, results.length + batchSize).map(q => ({ contract: q.contract, key: q.id + "/retry", args: { "@retry_of": q.id } }));
    results.push(...(await post("questions", "", JSON.stringify({ questions }))).results);
  }
  const refused = results.filter(r => r.problem).map(r => r.problem);
  if (results.length === 1 && !refused.length) location.hash = "#/claims/" + part(results[0].question.id);
  else dispatchEvent(new Event("changed"));
  if (refused.length) throw Object.assign(new Error(`${refused.length} of ${results.length} could not be retried: ${refused[0].errors?.[0]?.message ?? refused[0].detail}.`), { status: refused[0].status });
}, safeToRepeat);

const answerBox = el("div");
const rulingForm = dialog("ruling", "Rule on this claim", "Sign the ruling",
  el("p.faint", "Give the facts. The policy works out the sum, within its cover and limit. A claim takes only one ruling, and both sides can appeal it."),
  answerBox,
  el("label", "Your reasons", el("small", "Optional. Only people read them."), set(el("textarea"), { name: "reason", rows: 3, maxlength: 2048 })));
let ruled;

export async function openRuling(id) {
  const q = await call("questions/" + part(id)), policy = await call("contracts/" + part(q.contract));
  const hasClaimants = policy.holder || policy.askers, isKept = policy.editions?.some(e => e.template === q.template && !e.withdrawn);
  ruled = { q, policy, fields: (await template(hasClaimants && isKept ? q.template : policy.template)).answer };
  rulingForm.reset();
  answerBox.replaceChildren(...ruled.fields.map(f => field(f)));
  open(rulingForm);
}

onSubmit(rulingForm, async () => {
  const { q, policy, fields } = ruled;
  const args = { "@ruling_of": q.id, "@version": policy.version, "@answer": valuesIn(rulingForm, fields) };
  const body = JSON.stringify({ args, statement: rulingForm.reason.value.trim() || undefined });
  const { id } = await post(`contracts/${part(q.contract)}/questions`, q.id + "/ruling", body).catch(error => {
    if (error.code === "idempotency_key_reused") error.message = "This claim has had its ruling.";
    throw error;
  });
  location.hash = "#/claims/" + part(id);
}, safeToRepeat);
