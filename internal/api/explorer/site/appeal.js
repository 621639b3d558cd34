import { part, post } from "./api.js";
import { linksIn, offerLinks, onSubmit, open, safeToRepeat } from "./dialog.js";

const form = document.querySelector("#appeal form");
let claim, overturns, attempt;

export function openAppeal(id, answer, takesLinks) {
  if (id !== claim) form.reset();
  [claim, overturns] = [id, answer];
  offerLinks(form, takesLinks);
  open(form);
}

onSubmit(form, async () => {
  const body = JSON.stringify({ reason: form.reason.value, links: linksIn(form), overturns });
  // Sending the same appeal again, after a lost reply, must not file a second.
  if (attempt?.body !== body || attempt.claim !== claim) attempt = { body, claim, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
  await post(`questions/${part(claim)}/appeals`, attempt.key, body);
  claim = attempt = undefined;
  dispatchEvent(new Event("changed"));
}, safeToRepeat);
