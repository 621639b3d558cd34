// Signing in. A stranger sees only the network, and the policies that are public.
import { el } from "./dom.js";
import { call, session } from "./api.js";
import { onSubmit, open } from "./dialog.js";
import { button, link, party } from "./parts.js";

const form = document.querySelector("#sign-in form");

function showWho() {
  document.getElementById("session").textContent = "Sign out";
  document.getElementById("who").replaceChildren(el("bdi", party(session.app)));
}

if (session.token) showWho();

export function signInOrOut() {
  if (!session.token) return open(form);
  sessionStorage.removeItem("session");
  location.reload();
}

async function signIn(token) {
  if (!/^th_[!-~]+$/.test(token)) throw new Error("That is not a token. A token begins with th_.");
  const { app, key } = await call("account", { headers: { Authorization: "Bearer " + token } });
  sessionStorage.setItem("session", JSON.stringify(Object.assign(session, { token, app, scopes: key.scopes, limit: key.limit })));
  showWho();
}

// The demo's link brings its token. Anywhere but on this machine, a stranger's link could so show a clerk a false book.
export async function signInFromLink() {
  const [address, token] = location.hash.split("?token=");
  if (!token) return;
  history.replaceState(null, "", address);
  if (["127.0.0.1", "localhost"].includes(location.hostname)) await signIn(token).catch(() => {}); // The page then asks for one.
}

onSubmit(form, async () => {
  await signIn(form.token.value.trim());
  form.reset();
  dispatchEvent(new Event("hashchange")); // The same page, with other eyes.
});

export const welcome = () => ({ title: "Claims desk", still: true, view: el("div.welcome",
  el("h1", "The claims desk"),
  el("p", "Follow every claim from the question to its proof, see why it was decided as it was, and appeal it in time."),
  el("p.faint", "Policies and claims are private to their parties, so this needs a token from your application’s administrator."),
  el("p.actions", button("button.primary", "session", "Sign in with a token"), link("network", "See how the network is doing"))) });
