import { part, post } from "./api.js";
import { linksIn, offerLinks, onSubmit, open, safeToRepeat } from "./dialog.js";

const form = document.querySelector("#appeal form");
let claim, overturns, key;

// The key follows from how many appeals the page shows as filed. So after a lost reply no edit, and no reload, files a second.
export function openAppeal(id, answer, filed, takesLinks) {
  if (id !== claim) form.reset();
  [claim, overturns, key] = [id, answer, `desk/${id}/${filed + 1}`];
  offerLinks(form, takesLinks);
  open(form);
}

onSubmit(form, async () => {
  const body = JSON.stringify({ reason: form.reason.value, links: linksIn(form), overturns });
  await post(`questions/${part(claim)}/appeals`, key, body).catch(error => {
    if (error.code === "idempotency_key_reused") error.message = "Your appeal has been filed already, as it was first sent. Nothing more was filed.";
    if (error.code === "answer_changed") error.message = "The answer has just changed. Close this, and read the new one.";
    throw error;
  });
  claim = undefined;
  dispatchEvent(new Event("changed"));
}, safeToRepeat);
