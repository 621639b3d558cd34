// The form for a new claim. Its fields are the arguments of the policy's template.
import { el, set } from "./dom.js";
import { call, part, post, query, session, template } from "./api.js";
import { incidentsOf } from "./cover.js";
import { linksIn, offerLinks, onSubmit, open, safeToRepeat } from "./dialog.js";
import { field, valuesIn } from "./form.js";

const form = document.querySelector("#ask form");
const [about, editionBox, argsBox, suggestions] = ["ask-about", "ask-edition", "ask-args", "ask-policies"].map(id => document.getElementById(id));
const typingPause = 250;
let shown; // the template whose fields are in the form
let offered; // the policy and the editions that the form offers
let given; // the args of the claim that is being asked again
let typing;

export async function openAsk(policy = "", args = "{}") {
  form.reset();
  given = JSON.parse(args);
  form.policy.value = policy;
  offered = undefined;
  offerEditions(policy, []);
  show(undefined);
  open(form);
  if (!policy) return;
  form.key.focus();
  await loadFields().catch(() => {}); // It is tried again when the form is sent.
}

// show reports whether the fields have changed. If another edition has the same ones they stay, with what is being typed in them.
function show(t) {
  const changed = JSON.stringify(t?.args) !== JSON.stringify(shown?.args);
  shown = t;
  about.replaceChildren(el("span", t?.about));
  if (changed) argsBox.replaceChildren(...(t?.args ?? []).map(arg => field(arg, given[arg.name])));
  offerLinks(form, t?.takes_links ?? false);
  return changed;
}

// A claim that names an edition is asked under that one alone. One that names none goes to the newest, and the
// network can then ask it under earlier ones too. So the form names none unless it is told to, and never the newest.
function offerEditions(id, editions) {
  const offer = JSON.stringify([id, editions.map(e => e.edition)]);
  if (offer === offered) return;
  offered = offer;
  const options = editions.slice(0, -1).map(e =>
    set(el("option", `Only edition ${e.edition}, for ${incidentsOf(e)}`), { value: e.edition, selected: e.edition === given["@edition"] && "" }));
  editionBox.replaceChildren(options.length === 0 ? "" : el("label", "Edition",
    el("small", "This policy has moved. If you are unsure, leave this as it is. If the claim then pays nothing, its page will offer the earlier editions."),
    set(el("select", set(el("option", "Start with the newest"), { value: "" }), options), { name: "edition" })));
}

const chosenEdition = () => Number(form.elements.edition?.value) || undefined;

// loadFields reports whether the form has changed.
async function loadFields() {
  const id = form.policy.value.trim(), c = await call("contracts/" + part(id)), isCurrent = () => id === form.policy.value.trim();
  if (!isCurrent()) return false;
  offerEditions(id, c.editions?.filter(e => !e.withdrawn) ?? []);
  const edition = chosenEdition(), name = edition ? c.editions[edition - 1].template : c.template, t = await template(name);
  return isCurrent() && edition === chosenEdition() && t !== shown && show(t);
}

editionBox.addEventListener("change", () => loadFields().catch(() => {}));

form.policy.addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(async () => {
    const prefix = form.policy.value.trim(), { contracts = [] } = await call("contracts?" + query({ prefix, limit: 8 })).catch(() => ({}));
    suggestions.replaceChildren(...contracts.map(c => set(el("option"), { value: c.id })));
    if (contracts[0]?.id === prefix) await loadFields().catch(() => {});
  }, typingPause);
});

onSubmit(form, async () => {
  if (await loadFields() && shown?.args || !shown) throw Object.assign(new Error("Check this policy’s own fields, and file the claim again."), { status: 422 });
  const args = valuesIn(form, shown.args ?? []);
  const body = JSON.stringify({ args: { ...args, "@edition": chosenEdition() }, links: linksIn(form), statement: form.statement.value.trim() || undefined });
  const same = query({ contract: form.policy.value.trim(), key: form.key.value, app: session.app });
  const filedBefore = await call("questions?" + same).then(page => page.questions.length > 0, () => false); // A failure here must stop no claim.
  const { id } = await post(`contracts/${part(form.policy.value.trim())}/questions`, form.key.value, body).catch(error => {
    if (error.code === "idempotency_key_reused") error.message = "Another claim has that number already.";
    throw error;
  });
  location.hash = `#/claims/${part(id)}${filedBefore ? "?filed=before" : ""}`;
}, safeToRepeat);
