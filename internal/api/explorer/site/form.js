// The fields of a form that follow from a template: a claim's args, or an adjuster's answer.
import { el, set } from "./dom.js";
import { sentence, value, words } from "./parts.js";

const inputTypes = { int: "number", number: "number", date: "date", time: "datetime-local", url: "url" };

export function field(arg, given) {
  const choices = arg.type === "bool" ? ["true", "false"] : arg.choices;
  const control = choices ? el("select", ["", ...choices].map(c => set(el("option", { true: "yes", false: "no" }[c] ?? c), { value: c })))
    : set(el("input"), { type: inputTypes[arg.type] ?? "text", step: ["number", "time"].includes(arg.type) && "any", autocomplete: "off", autocapitalize: "off" });
  set(control, { name: "args." + arg.name, required: arg.required && "" });
  if (given !== undefined) control.value = arg.type === "time" ? localTime(given) : typeof given === "object" ? JSON.stringify(given) : given;
  const usual = arg.default !== undefined && !inputTypes[arg.type] && value(arg.default);
  const hints = [arg.about?.replace(/\.?$/, "."), isCompound(arg) && "Write it as JSON.", !arg.required && (usual ? `Leave it empty for “${usual}”.` : "Optional.")];
  return el("label", sentence(words(arg.name)), el("small", hints.filter(Boolean).join(" ")), control);
}

const isCompound = arg => arg.type === "list" || arg.type === "object";
const localTime = time => new Date(Date.parse(time) - 60_000 * new Date(time).getTimezoneOffset()).toJSON()?.slice(0, -1);

function typed(arg, text) {
  if (arg.type === "time") return new Date(text).toISOString();
  if (arg.type === "int" || arg.type === "number") return Number(text);
  try {
    return arg.type === "bool" || isCompound(arg) ? JSON.parse(text) : text;
  } catch {
    throw Object.assign(new Error(`${words(arg.name)} is not JSON.`), { status: 422 });
  }
}

// valuesIn returns what has been typed into the fields. It leaves out those that are empty.
export const valuesIn = (form, args) => Object.fromEntries(args.flatMap(arg => {
  const text = form.elements["args." + arg.name].value.trim();
  return text ? [[arg.name, typed(arg, text)]] : [];
}));
