// What can be done about an unresolved claim: retry it, rule on it, or sign when its loss began.
import { el } from "./dom.js";
import { call, json, part, post, session, template } from "./api.js";
import { onSubmit, open, safeToRepeat } from "./dialog.js";
import { field, valuesIn } from "./form.js";
import { button, claimLink, date, notice, party } from "./parts.js";
import { isAdjusted } from "./standing.js";

const [retryForm, ruleForm] = ["retry", "rule"].map(id => document.querySelector(`#${id} form`));
const pathOf = id => "questions/" + part(id);
let retried; // the id of the claim that the first form is about
let ruled; // the claim that the second is about, where it stands, and the fields of its answer

// ask files a question, and returns the address of its page.
async function ask({ contract, key, ...body }) {
  const { id } = await post(`contracts/${part(contract)}/questions`, key, json(body));
  return "#/claims/" + part(id);
}

export function openRetry(id) {
  retried = id;
  open(retryForm);
}

onSubmit(retryForm, async () => {
  let page;
  for (const row of (await call(pathOf(retried) + "/retry")).questions) page = await ask(row);
  location.hash = page;
}, safeToRepeat);

const spanOf = a => a.began_from === a.began_until ? `on ${date(a.began_from)}` : `at any time from ${date(a.began_from)} to ${date(a.began_until)}`;

export async function openRule(id) {
  const [claim, stands] = await Promise.all([call(pathOf(id)), call(pathOf(id) + "/adjustment")]), { answer } = await template(claim.template);
  ruled = { claim, stands, answer };
  ruleForm.reset();
  document.getElementById("rule-answer").replaceChildren(...answer.map(arg => field(arg)));
  document.getElementById("rule-span").replaceChildren(el("span", stands.began_from && (stands.signed
    ? `Both sides have signed that the loss began ${spanOf(stands)}.`
    : `Whatever date you give, the loss will count as having begun ${spanOf(stands)}. So it is not paid beside another loss in that time.`)));
  open(ruleForm);
}

// Rules 5 took half of a surrogate pair, which is now refused. This writes it as the validators read it.
const respelled = value => typeof value === "string" ? value.toWellFormed()
  : Array.isArray(value) ? value.map(respelled)
  : value && typeof value === "object" ? Object.fromEntries(Object.entries(value).map(respelled)) : value;

onSubmit(ruleForm, async () => {
  const { claim: { id, contract, args, asked_at, metadata, links }, stands, answer } = ruled;
  const ruling = { claim: id, asked_at: args["@ruling"]?.asked_at ?? asked_at, answer: valuesIn(ruleForm, answer) };
  const key = `${id}/${stands.signed ? "dated-ruling" : "ruling"}`;
  location.hash = await ask({ contract, key, args: { ...respelled(args), "@ruling": ruling }, metadata: respelled(metadata), links, statement: ruleForm.reason.value.trim() }).catch(error => {
    if (error.code === "idempotency_key_reused") error.message = "Your ruling has been filed already, as it was first sent. Nothing more was filed.";
    error.message = error.message.replace(/^answer[.:] ?/, match => match.includes(".") ? "" : "This answer ");
    throw error;
  });
}, safeToRepeat);

// takenUp says which claim a question takes up, and what has become of an unresolved one. stands is its adjustment, if that has been read.
export function takenUp(q, stands) {
  const ruledOn = q.args["@ruling"]?.claim, retriedClaim = /^([0-9a-f]{32})\/retry$/.exec(q.key)?.[1];
  const earlier = id => claimLink({ id, key: "an unresolved claim" });
  return [
    ruledOn && notice(isAdjusted(q) ? "warn" : "calm", `This is ${party(q.app)}’s ruling on `, earlier(ruledOn), ". ",
      isAdjusted(q) ? "Its answer is a person’s word, and no validator has found it in the sources." : q.answer && "On appeal, validators have replaced its answer."),
    retriedClaim && notice("calm", "This is a retry of ", earlier(retriedClaim), "."),
    stands?.ruling && notice("calm", "It has had ", claimLink({ id: stands.ruling, key: "a ruling" }), "."),
    stands?.awaits_ruling && stands.adjuster && notice("calm", `Its adjuster, ${stands.adjuster}, can rule on it.`),
    stands?.signed && notice("calm", `Both sides have signed that its loss began ${spanOf(stands)}.`),
  ];
}

export function remedies(q, rights, stands) {
  const mayDate = stands?.adjuster && (stands.awaits_ruling ? stands.began_from : stands.ruling && stands.began_from && !stands.signed);
  return [
    rights.may_rule && stands?.awaits_ruling && button("button.primary", "rule", "Rule…", { claim: q.id }),
    rights.may_ask && stands && !q.args["@ruling"] && button("button.primary", "retry", "Retry…", { claim: q.id }),
    mayDate && rights.side === "payer" && session.may("manage") && button("button", "date", "Sign its date…", { policy: q.contract, claim: q.id }),
  ];
}
