// The form for a one-off question, which needs no template or policy.
import { el, set } from "./dom.js";
import { part, post } from "./api.js";
import { dialog, onSubmit, open, safeToRepeat } from "./dialog.js";

const labelled = (text, hint, control) => el("label", text, el("small", hint), control);
const lines = (name, attributes) => set(el("textarea"), { name, rows: 3, ...attributes });
const line = name => set(el("input"), { name, autocomplete: "off" });
const linesIn = control => control.value.split("\n").map(text => text.trim()).filter(Boolean);

const kinds = { bool: "Yes or no", choice: "One of some choices", number: "A number" };
const fieldsFor = {
  choice: [labelled("Choices", "One on each line.", lines("choices", { required: "" }))],
  number: [labelled("Unit", "Optional, like hours.", line("unit")), labelled("Tolerance", "Optional. By how much readings may differ, like 2 or 5%.", line("within"))],
};
const kindBox = el("div");
const form = dialog("one-off", "Ask a one-off question", "Ask",
  labelled("Question", "In plain words. Validators see it.", lines("question", { maxlength: 4000, required: "" })),
  labelled("Sources", "One address on each line. Most must give the answer. End one with #sha256=… to pin its bytes.", lines("sources", { spellcheck: "false", required: "" })),
  el("label", "Answer", set(el("select", Object.entries(kinds).map(([value, text]) => set(el("option", text), { value }))), { name: "answer" })),
  kindBox);
let opening, unshown; // what a question that is asked again has beyond this form

const showKind = () => kindBox.replaceChildren(...fieldsFor[form.answer.value] ?? []);
form.answer.addEventListener("change", showKind);

export function openOneOff(args = "{}") {
  kindBox.replaceChildren(...Object.values(fieldsFor).flat());
  form.reset();
  [opening, unshown] = [crypto.getRandomValues(new BigUint64Array(1))[0].toString(36), {}];
  for (const [name, given] of Object.entries(JSON.parse(args))) {
    if (form.elements[name]) form.elements[name].value = [given].flat().join("\n");
    else unshown[name] = given;
  }
  showKind();
  open(form);
}

onSubmit(form, async () => {
  const { question, sources, answer, choices, unit, within } = form.elements;
  const body = JSON.stringify({
    ...unshown, question: question.value.trim(), sources: linesIn(sources), answer: answer.value,
    choices: choices && linesIn(choices), unit: unit?.value.trim() || undefined, within: within?.value.trim() || undefined,
  });
  const { id } = await post("one-offs", "one-off-" + opening, body).catch(error => {
    if (error.code === "idempotency_key_reused") error.message = "It was asked before you changed it. Close this, and look under Claims.";
    throw error;
  });
  location.hash = "#/claims/" + part(id);
}, safeToRepeat);
