// The form that works out what a book would have been paid over saved history. The node runs it.
import { el } from "./dom.js";
import { call } from "./api.js";
import { onSubmit, open } from "./dialog.js";
import { base64Of, formatFields, formatIn, inOurWords, refusal, saveButton } from "./import.js";
import { count, money, notice, number, table } from "./parts.js";

const form = document.querySelector("#backtest form"), outcome = document.getElementById("backtest-outcome");
const mostBytes = 4 << 20, patience = 90_000;
let running; // its AbortController

outcome.before(...formatFields());

export const openBacktest = () => open(form);

async function request() {
  const [[template], [against], [book], pages] = ["template", "against", "file", "pages"].map(name => [...form[name].files]);
  if (pages.reduce((sum, page) => sum + page.size, book.size) > mostBytes) throw refusal("The book and the pages are over 4 MB. Use the command tallyhall contract backtest.");
  const named = async page => [page.webkitRelativePath.replace(/^[^/]*\//, ""), await base64Of(page)];
  return {
    template: await template.text(), against: await against?.text(), file: await base64Of(book), ...formatIn(form),
    pages: Object.fromEntries(await Promise.all(pages.map(named))), from: form.from.value, until: form.until.value, yearly: form.yearly.checked,
  };
}

function result({ version, totals, years, gaps, missing, bare_years, uncovered }) {
  return [
    notice("good", `Under ${version}, the book is paid ${totals.map(t => money(t.paid, t.currency)).join(" and ")}.`),
    table(["Year", "#Incidents", "#Undetermined", "#Inconclusive", "#Paid"],
      years.map(y => [y.year, number(y.incidents), number(y.undetermined), number(y.inconclusive), money(y.paid, y.currency)])),
    gaps.length > 0 && notice("warn", `Some claims were neither paid nor denied, so the loss may be greater. The first is ${gaps[0].first}: ${gaps[0].reason}.`),
    missing && notice("warn", `Pages that are not saved report nothing, such as ${missing[0]}.`),
    bare_years && notice("warn", `No policy has cover in ${bare_years.join(", ")}.`),
    uncovered > 0 && notice("warn", `The cover of ${count(uncovered, "policy", "policies")} is outside this history.`)];
}

// Figures are never left beside inputs that did not give them, and the node stops when nobody waits.
form.addEventListener("input", () => { running?.abort(); outcome.replaceChildren(); });
form.closest("dialog").addEventListener("close", () => running?.abort());

onSubmit(form, async () => {
  running = new AbortController();
  outcome.replaceChildren(el("p.faint", "Settling every claim…"));
  try {
    const body = JSON.stringify(await request()), signal = AbortSignal.any([running.signal, AbortSignal.timeout(patience)]);
    const { versions, csv, html } = await call("backtests", { method: "POST", body, signal });
    outcome.replaceChildren(el("div", versions.map(result), el("p.actions", saveButton("Save the chart", html, "paid.html"), saveButton("Save the CSV", csv, "paid.csv"))));
    outcome.scrollIntoView({ block: "nearest" });
  } catch (error) {
    outcome.replaceChildren();
    const cause = inOurWords(error.message).replace("under --pages", "in the folder").replace(", or give --fetch", "").replace("--yearly", "“Renew every year”");
    if (!running.signal.aborted) throw refusal(cause);
  }
  return { staysOpen: true };
});
