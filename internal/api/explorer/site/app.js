// Routes, and keeps the page that is showing alive.
//
// A page is a function of the route that returns { title, view, still }. It is
// called again every so often, unless it says that it will stay still.
import { el, patch } from "./dom.js";
import { empty, heading, link, sentence } from "./parts.js";
import { dismissAppeal, openAppeal } from "./appeal.js";
import { dismissSignIn, signInOrOut } from "./session.js";
import { overview } from "./overview.js";
import { policies, policy } from "./policies.js";
import { download, question } from "./question.js";
import { search } from "./search.js";
import { validator, validators } from "./validators.js";

const refreshEvery = 1000;
const pages = new Map(Object.entries({
  "": overview, "search": search, "questions/": question,
  "policies": policies, "policies/": policy, "validators": validators, "validators/": validator,
}));
const main = document.querySelector("main"), stale = document.getElementById("stale"), searchForm = document.getElementById("search");

function route() {
  const [path, query] = location.hash.replace(/^#\/?/, "").split("?");
  const [section, id] = path.split("/");
  return { section, id, page: pages.get(id ? section + "/" : section), query: new URLSearchParams(query) };
}

const trouble = (title, detail) => ({ title, view: [heading("", title), empty(sentence(detail), " ", link("", "Back to the overview"))] });

let latest = 0; // Only the latest call of show may touch the page.

async function show(arriving) {
  const mine = ++latest, { page, id = "", query } = route();
  let shown, problem = "";
  try {
    shown = page ? await page(decodeURIComponent(id), query) : { ...trouble("Not found", "There is no such page."), still: true };
  } catch (error) {
    // What was last seen is worth more than an error, so long as it is marked as old.
    if (arriving || error.status === 404) shown = error.status === 401 ? trouble("Sign in", "This is shown only to the policy’s parties.")
      : trouble(error.status === 404 ? "Not found" : "Not available", error.message);
    else problem = `${sentence(error.message)} What you see may be out of date. Still trying.`;
  }
  if (mine !== latest) return;
  if (stale.textContent !== problem) stale.textContent = problem;
  if (shown) {
    document.title = `${shown.title} · Tallyhall`;
    if (arriving) main.replaceChildren();
    patch(main, el("main", shown.view));
  }
  if (arriving && mine > 1) {
    main.focus({ preventScroll: true });
    scrollTo(0, 0);
  }
  if (!shown?.still) setTimeout(refresh, refreshEvery, mine);
}

// A list holds still under the keyboard, lest Enter open a row that has just taken another's place.
function refresh(mine) {
  if (mine !== latest) return;
  if (document.hidden || main.querySelector("tbody :focus-visible")) setTimeout(refresh, refreshEvery, mine);
  else show();
}

function arrive() {
  for (const a of document.querySelectorAll(".bar nav a")) a.ariaCurrent = a.hash === "#/" + route().section ? "page" : null;
  if (route().section !== "search") searchForm.reset();
  dismissAppeal();
  show(true);
}

const actions = { skip: () => main.focus(), appeal: () => openAppeal(route().id), download: () => download(route().id),
  session: signInOrOut, dismiss: () => { dismissAppeal(); dismissSignIn(); } };

addEventListener("hashchange", arrive);
addEventListener("click", event => actions[event.target.dataset?.action]?.());
addEventListener("keydown", event => {
  if (event.key !== "/" || event.target.matches("input, textarea")) return;
  event.preventDefault();
  searchForm.text.select();
  searchForm.text.focus();
});
searchForm.addEventListener("submit", event => {
  event.preventDefault();
  location.hash = "#/search?" + new URLSearchParams({ q: searchForm.text.value.trim() });
});
arrive();
