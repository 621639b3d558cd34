// Signing in. A stranger sees only the network, and the policies that are public.
import { call, session } from "./api.js";
import { sentence } from "./parts.js";

const dialog = document.getElementById("sign-in"), form = dialog.querySelector("form"), problem = form.querySelector("[role=alert]");
if (session.token) document.getElementById("session").textContent = "Sign out";

export const dismissSignIn = () => dialog.close();

export function signInOrOut() {
  if (!session.token) return dialog.showModal();
  session.token = "";
  location.reload();
}

form.addEventListener("submit", async event => {
  event.preventDefault();
  const token = form.token.value.trim();
  try {
    await call("account", { headers: { Authorization: "Bearer " + token } });
    session.token = token;
    location.reload();
  } catch (error) {
    problem.textContent = sentence(error.message);
  }
});
