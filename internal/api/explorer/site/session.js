// Signing in. A stranger sees only the network, and the policies that are public.
import { el } from "./dom.js";
import { call, retryPause, session } from "./api.js";
import { onSubmit, open } from "./dialog.js";
import { button, link, party } from "./parts.js";

const form = document.querySelector("#sign-in form");

function showWho() {
  document.getElementById("session").textContent = "Sign out";
  document.getElementById("who").append(el("bdi", party(session.app)));
}

if (session.token) showWho();

export function signInOrOut() {
  if (!session.token) return open(form);
  sessionStorage.removeItem("session");
  location.reload();
}

// A node that is a moment behind says 503. A page would refresh, so this is sent again too, until the dialog is closed or edited.
function retrySoon(token) {
  setTimeout(() => { if (form.closest("dialog").open && form.token.value.trim() === token) form.requestSubmit(); }, retryPause);
}

onSubmit(form, async () => {
  const token = form.token.value.trim();
  if (!/^th_[!-~]+$/.test(token)) throw new Error("That is not a token. A token begins with th_.");
  const { app, key } = await call("account", { headers: { Authorization: "Bearer " + token } }).catch(error => {
    if (error.status !== 503) throw error;
    retrySoon(token);
    throw new Error(error.message + ". Trying again…");
  });
  sessionStorage.setItem("session", JSON.stringify(Object.assign(session, { token, app, scopes: key.scopes })));
  form.reset();
  showWho();
  dispatchEvent(new Event("hashchange")); // The same page, with other eyes.
});

export const welcome = () => ({ title: "Claims desk", still: true, view: el("div.welcome",
  el("h1", "The claims desk"),
  el("p", "Follow every claim from the question to its proof, see why it was decided as it was, and appeal it in time."),
  el("p.faint", "Policies and claims are private to their parties, so this needs a token from your application’s administrator."),
  el("p.actions", button("button.primary", "session", "Sign in with a token"), link("network", "See how the network is doing"))) });
