// The form that makes a policy of each row of a CSV file. The node reads the file.
import { el, set } from "./dom.js";
import { call, part, saveAs } from "./api.js";
import { onSubmit, open } from "./dialog.js";
import { count, faint, notice, number, table } from "./parts.js";

const form = document.querySelector("#import form"), outcome = document.getElementById("import-outcome"), submit = form.querySelector(".primary");
const mostBytes = 4 << 20, rowsShown = 100, patience = 90_000;
let checked; // the request that a dry run has found sound

export async function openImport() {
  form.reset();
  uncheck();
  open(form);
  const { templates } = await call("templates?limit=1000").catch(() => ({ templates: [] }));
  form.template.replaceChildren(...["", ...templates.map(t => t.name)].map(value => set(el("option", value), { value })));
}

function uncheck() {
  checked = undefined;
  submit.textContent = "Check the file";
  outcome.replaceChildren();
}

export const refusal = message => Object.assign(new Error(message), { status: 422 });

export function base64Of(file) {
  if (file.size > mostBytes) throw refusal("This file is over 4 MB. Split it, or use the command tallyhall contract import.");
  return new Promise((resolve, reject) => Object.assign(new FileReader(), {
    onload: ({ target }) => resolve(target.result.split("base64,")[1] ?? ""),
    onerror: () => reject(refusal("The file has changed, or cannot be read. Choose it again.")),
  }).readAsDataURL(file));
}

function columnOf(line) {
  const [, heading, name] = /^(.+)=(.+)$/.exec(line) ?? [];
  if (!name) throw refusal(`“${line}” does not say what that column is. Write it like Broker = metadata.`);
  return [heading.trim(), name.trim()];
}

// formatFields copies the fields that say how a book is written, for another form. formatIn reads them.
export const formatFields = () => [form.querySelector(".abreast"), form.columns.closest("label")].map(field => field.cloneNode(true));

export const formatIn = fields => ({
  columns: Object.fromEntries(fields.columns.value.split("\n").filter(line => line.trim()).map(columnOf)),
  ...Object.fromEntries(["dates", "decimal", "encoding"].map(name => [name, fields[name].value || undefined])),
});

// A node names the command's flags, and here they are fields.
export const inOurWords = cause => cause.replace(/,? (as )?with --(dates|decimal|encoding).*/g, " above").replace(/with --column.*/g, "under Other columns.").replaceAll("\nrow", "\nRow");

// Rows with the same kind of fault share a line, so that a common one hides no other.
const kindOf = r => r.column + r.cause.replace(/"(\\.|[^"\\])*"|\d+/g, "");

export function saveButton(label, text, name) {
  const save = set(el("button", label), { type: "button" });
  save.addEventListener("click", () => saveAs(new Blob([text]), name));
  return save;
}

function rejections({ rows, rejected, rejected_csv }) {
  const kinds = [...Map.groupBy(rejected, kindOf).values()].slice(0, rowsShown);
  return [
    notice("bad", `No policy was made. Mend ${count(rejected.length, "row")} of ${number(rows)}.`),
    table(["#Row", "@Column", "Cause"], kinds.map(([r, ...more]) => [r.row, r.column, el("span.cause", inOurWords(r.cause), more.length > 0 && faint(` (and ${number(more.length)} more like it)`))])),
    el("p.actions", saveButton("Save the rejected rows", rejected_csv, "rejected.csv"))];
}

form.addEventListener("input", uncheck);

onSubmit(form, async () => {
  const path = `templates/${part(form.template.value)}/imports`, request = { file: await base64Of(form.file.files[0]), ...formatIn(form) };
  const whole = path + JSON.stringify(request), body = JSON.stringify({ ...request, dry_run: whole !== checked, with_rejected_csv: true });
  outcome.replaceChildren(el("p.faint", whole === checked ? "Making the policies…" : "Checking every row…"));
  const report = await call(path, { method: "POST", body, signal: AbortSignal.timeout(patience) })
    .catch(error => { throw Object.assign(error, { message: inOurWords(error.message) }); }).finally(() => outcome.replaceChildren());
  uncheck();
  if (report.made) {
    outcome.append(notice("good", `Imported ${count(report.rows, "policy", "policies")}.`));
    dispatchEvent(new Event("changed"));
  } else if (report.rejected.length) {
    outcome.append(...rejections(report));
  } else {
    checked = whole;
    submit.textContent = "Import " + count(report.rows, "policy", "policies");
    outcome.append(notice("good", "Every row is sound. Nothing has been made yet."));
  }
  outcome.scrollIntoView({ block: "nearest" });
  return { staysOpen: true };
}, " Some policies may have been made. Sending the file again is safe.");
