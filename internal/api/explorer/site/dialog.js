// What the forms in dialogs share. They live outside the page, which is redrawn as one types.
import { sentence } from "./parts.js";

const problemOf = form => form.querySelector("[role=alert]");

export function open(form) {
  problemOf(form).textContent = "";
  form.closest("dialog").showModal();
}

// onSubmit closes the dialog once send is done, or else shows why not. doubt is added if a write may have been taken.
export function onSubmit(form, send, doubt = "") {
  const submit = form.querySelector(".primary");
  form.addEventListener("submit", async event => {
    event.preventDefault();
    if (submit.ariaDisabled) return;
    submit.ariaDisabled = true; // To disable it would drop the focus.
    problemOf(form).textContent = "";
    try {
      await send();
      form.closest("dialog").close();
    } catch (error) {
      problemOf(form).textContent = sentence(error.message) + (error.status < 500 ? "" : doubt);
    }
    submit.ariaDisabled = null;
  });
}

export const safeToRepeat = " It may have been filed. Sending it again is safe.";

export function offerLinks(form, offered) {
  form.classList.toggle("takes-links", offered);
  if (!offered) form.links.value = "";
}

export const linksIn = form => form.links.value.split(/\s+/).filter(Boolean);
