// The appeal form. It lives outside the page, which is redrawn as one types.
import { call, part } from "./api.js";
import { sentence } from "./parts.js";

const dialog = document.getElementById("appeal"), form = dialog.querySelector("form");
const problem = form.querySelector("[role=alert]"), submit = form.querySelector(".primary");
let question, attempt;

export function openAppeal(id) {
  if (id !== question) form.reason.value = "";
  question = id;
  problem.textContent = "";
  dialog.showModal();
}

export const dismissAppeal = () => dialog.close();

form.addEventListener("submit", async event => {
  event.preventDefault();
  const body = JSON.stringify({ reason: form.reason.value });
  // Sending the same appeal again, after a lost reply, must not file a second.
  if (attempt?.body !== body || attempt.question !== question) {
    attempt = { body, question, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
  }
  submit.disabled = true;
  try {
    const headers = { "Idempotency-Key": attempt.key };
    await call(`questions/${part(question)}/appeals`, { method: "POST", headers, body });
    question = attempt = undefined;
    dialog.close();
  } catch (error) {
    const refused = error.status >= 400 && error.status < 500;
    problem.textContent = sentence(error.message) + (refused ? "" : " It may have been filed. Sending it again is safe.");
  }
  submit.disabled = false;
});
