// Routes, and keeps the page that is showing alive.
//
// A page is a function of the route that fetches what it needs, and returns { title, view, still, every }.
// It is called again every so many milliseconds, unless it will stay still. Its view may be
// a function, which is called again when something that it asked for lazily has come.
import { el, patch } from "./dom.js";
import { call, download, failedLoad, isSlow, leavePage, query as queryOf, session } from "./api.js";
import { amended, button, empty, heading, link, sentence, tick } from "./parts.js";
import { openConsent, openDating, openNaming } from "./agree.js";
import { openAppeal } from "./appeal.js";
import { openAsk } from "./ask.js";
import { claim } from "./claim.js";
import { claims, exportPath } from "./claims.js";
import { overview } from "./overview.js";
import { policies, policy, watches } from "./policies.js";
import { openTrust } from "./proof.js";
import { queues } from "./queues.js";
import { search } from "./search.js";
import { signInOrOut, welcome } from "./session.js";
import { openRetry, openRule } from "./unresolved.js";
import { validator, validators } from "./validators.js";

const refreshEvery = 2000;
const longPause = 10_000; // after which a page that holds still says so
const pages = new Map(Object.entries({
  "": (id, query) => session.token ? claims(id, query) : welcome(),
  claims, "claims/": claim, "questions/": claim, queues, policies, "policies/": policy,
  watches, network: overview, validators, "validators/": validator, search,
}));
const main = document.querySelector("main"), stale = document.getElementById("stale"), searchForm = document.getElementById("search");

function route() {
  const [path, query] = location.hash.replace(/^#\/?/, "").split("?");
  const [section, id] = path.split("/");
  return { path, section, id, page: pages.get(id ? section + "/" : section), query: new URLSearchParams(query) };
}

function trouble({ status, message }) {
  const [title, detail, ...next] =
    status === 401 && session.token ? ["Signed out", "Your token has expired, or has been revoked.", button("button.primary", "session", "Sign out")]
    : status === 401 ? ["Sign in", "This is shown only to a policy’s parties.", button("button.primary", "session", "Sign in")]
    : [{ 403: "Not yours to see", 404: "Not found" }[status] ?? "Not available", sentence(message), link("claims", "Back to the claims")];
  return { title, view: [heading("", title), empty(detail), el("p.actions", next)] };
}

let latest = 0; // Only the latest call of show may touch the page.
let shown, shownPath, failure;
let doubt; // why the page may be out of date
let typed = {}; // the field that is being typed in, and the address that goes with it

// An error in a view leaves the last one showing, so it is told, and the next refresh tries again.
function draw() {
  document.title = `${shown.title} · Tallyhall`;
  const hadFocus = main.contains(document.activeElement);
  try {
    patch(main, el("main", typeof shown.view === "function" ? shown.view() : shown.view));
    doubt = (failure ?? failedLoad())?.message;
  } catch (error) {
    doubt = "The desk could not draw this page";
    reportError(error);
  }
  if (hadFocus && !main.contains(document.activeElement)) main.focus({ preventScroll: true }); // Its button has gone.
  warn();
}

// It runs on a timer too, since a node that hangs gives no error for a long while.
function warn() {
  const why = doubt ?? (isSlow() && "This node is slow to answer");
  const warning = why ? `${sentence(why).replace(/\.?$/, ".")} What you see may be out of date.` : "";
  if (stale.textContent !== warning) stale.textContent = warning;
}

async function show(arriving) {
  const mine = ++latest, { path, page, id = "", query } = route();
  try {
    if (!page) throw Object.assign(new Error("There is no such page."), { status: 404 });
    const fresh = await page(decodeURIComponent(id), query);
    if (mine !== latest) return;
    [shown, failure] = [fresh, undefined];
  } catch (error) {
    if (mine !== latest) return;
    // What was last seen is worth more than an error, so long as it is marked as old.
    failure = arriving || [401, 403, 404].includes(error.status) ? undefined : error;
    if (!failure) shown = { ...trouble(error), still: error.status < 500 && error.status !== 429 };
  }
  const moved = path !== shownPath; // and not just to another filter, which keeps the focus
  if (moved) main.replaceChildren();
  main.ariaBusy = null;
  draw();
  if (arriving) for (const form of main.querySelectorAll(typed.hash ? "form:not(:focus-within)" : "form")) form.reset();
  if (moved && shownPath !== undefined) main.focus({ preventScroll: true });
  if (moved || arriving && query.has("after")) scrollTo(0, 0);
  shownPath = path;
  if (!shown.still) setTimeout(refresh, shown.every ?? refreshEvery, mine);
}

// A list holds still under the keyboard, lest Enter open a row that has just taken another's place.
const paused = () => document.hidden || main.querySelector("tbody :focus-visible");

function refresh(mine, due = Date.now()) {
  if (mine !== latest) return;
  if (!paused()) return show();
  if (Date.now() - due >= longPause) doubt = "This page holds still while it is hidden, or the keyboard is in its list";
  setTimeout(refresh, refreshEvery, mine, due);
}

// A page that is seldom refreshed calls the node in between, so that it notices a hang as soon as any other page.
async function pulse() {
  if (shown?.every > refreshEvery && !shown.still && !document.hidden) await call("status").catch(() => {});
  setTimeout(pulse, refreshEvery);
}

// The boxes follow the address at once. The page may be long in coming, and a change meanwhile starts from them.
function showFilters() {
  typed = {};
  for (const field of main.querySelectorAll("form [name]")) field.value = route().query.get(field.name) ?? "";
}

const dismiss = () => document.querySelector("dialog[open]")?.close();

function arrive() {
  if (location.hash !== typed.hash) showFilters();
  const { section } = route(), current = { "": session.token && "claims", questions: "claims" }[section] ?? section;
  for (const a of document.querySelectorAll("#sections a")) a.ariaCurrent = a.hash === "#/" + current ? "page" : null;
  if (section !== "search") searchForm.reset();
  main.ariaBusy = true;
  dismiss();
  leavePage();
  show(true);
}

async function save(control, path = control.dataset.path) {
  if (control.ariaDisabled) return;
  control.ariaDisabled = true; // To disable it would drop the focus.
  await download(path, control.dataset.name).catch(error => alert("The file could not be made. " + sentence(error.message)));
  control.ariaDisabled = null;
}

const actions = {
  skip: () => main.focus(), session: signInOrOut, trust: openTrust, download: save, dismiss,
  // The click on one of these may just have ended the typing of a filter, which is in the address but not yet on the page.
  export: control => save(control, exportPath(route().query)),
  tab: control => { control.href = "#/" + amended(route().path || "claims", route().query, { show: control.dataset.show }); },
  ask: control => openAsk(control.dataset.policy, control.dataset.args),
  retry: control => openRetry(control.dataset.claim),
  rule: control => openRule(control.dataset.claim).catch(error => alert("The claim could not be read. " + sentence(error.message))),
  adjuster: control => openNaming(control.dataset.policy),
  date: control => openDating(control.dataset.policy, control.dataset.claim),
  consent: control => openConsent(control.dataset.policy, control.dataset.move),
  appeal: control => openAppeal(control.dataset.claim, Number(control.dataset.overturns), Number(control.dataset.filed), control.dataset.links === "true"),
};

// A form in a page holds that page's filters, which live in the address so that they can be shared.
function filter(event) {
  event.preventDefault();
  // A date changes with each digit. Its year is 0202 on the way, and all the changes are one step of the history.
  const field = event.target, isDate = ["date", "month"].includes(field.type);
  const unfinished = field.validity?.badInput || field.value?.startsWith("0");
  if (isDate && unfinished) return;
  const hash = `#/${route().path}?${queryOf(Object.fromEntries(new FormData(field.closest("form"))))}`;
  location[isDate && typed.field === field ? "replace" : "assign"](hash);
  typed = { field, hash };
}

main.addEventListener("input", () => { typed.hash ??= location.hash; });
main.addEventListener("change", filter);
main.addEventListener("submit", filter);
addEventListener("hashchange", arrive);
addEventListener("changed", () => show());
addEventListener("loaded", () => main.ariaBusy || paused() && !shown.still || draw());
addEventListener("click", event => actions[event.target.dataset?.action]?.(event.target));
addEventListener("close", event => { // The button that opened a dialog may have gone meanwhile.
  if (document.activeElement === document.body || event.target.contains(document.activeElement)) main.focus({ preventScroll: true });
}, { capture: true });
addEventListener("keydown", event => {
  if (event.key !== "/" || event.target.matches("input, textarea")) return;
  event.preventDefault();
  searchForm.text.select();
  searchForm.text.focus();
});
searchForm.addEventListener("submit", event => {
  event.preventDefault();
  location.hash = "#/search?" + queryOf({ q: searchForm.text.value.trim() });
});
setInterval(() => { tick(); warn(); }, 500);
pulse();
arrive();
