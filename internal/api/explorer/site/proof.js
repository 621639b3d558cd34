// Checks a result's proof in the browser, with the TypeScript SDK's verifier.
import { el } from "./dom.js";
import { call } from "./api.js";
import { onSubmit, open } from "./dialog.js";
import { button, card, number } from "./parts.js";

const pinned = () => JSON.parse(localStorage.getItem("network"));
const verifierOf = async ({ network, public_key }) => new (await import("./verifier.js")).Verifier(network, public_key);
let verifier; // One for the whole visit, so that it can notice two seals that contradict each other.
let trusted; // the id and key that it was made with

async function theVerifier() {
  if (verifier) return verifier;
  trusted = pinned() ?? await call("status");
  verifier = await verifierOf(trusted);
  return verifier;
}

// The verifier has found the id and the key to be hexadecimal, so a node cannot slip a command of its own in.
const verifyCommand = file => el("code.command", `tallyhall verify ${file} --network ${trusted.network} --public-key ${trusted.public_key}`);

// All that a page shows of a result. Amounts are compared as text, since the SDK's are big integers.
const shown = ["id", "key", "contract", "owner", "template", "app", "status", "outcome", "args", "metadata", "currency", "policy_metadata", "links", "answer", "tokens"];
const numbers = ["award", "paid", "position", "policy_version"], times = ["asked_at", "ended_at"];
const json = v => JSON.stringify(v ?? null, (_, n) => typeof n === "bigint" ? Number(n) : n);

// check returns { trouble } unless the network sealed the very result that the node reports for this id.
export async function check(id, q, record) {
  await theVerifier();
  let sealed;
  try {
    sealed = verifier.result(q.proof);
  } catch (error) {
    return { trouble: error.message };
  }
  if (sealed.args["@ambiguous"]) return { trouble: "the question repeats a member, or has one in another case, so it may not be what the validators were asked" };
  const wrong = [
    ...sealed.id === id.toLowerCase() ? [] : ["id"],
    ...shown.filter(name => json(q[name]) !== json(sealed[name])),
    ...["note", "reason"].filter(name => (q[name] ?? "") !== (sealed[name] ?? "")),
    ...numbers.filter(name => String(q[name] ?? 0) !== String(sealed[name] ?? 0)),
    ...times.filter(name => Date.parse(q[name]) !== sealed[name].getTime()),
    ...record?.status === q.status && record.paid !== q.paid ? ["record"] : [],
  ];
  return { trouble: wrong.length > 0 && `what it reports differs from what the network sealed, in: ${wrong.join(", ")}` };
}

const fileOf = q => `claim-${q.id.slice(0, 8)}.json`;

export const proofCard = (q, path) => card("",
  el("h2.proved", "Proof checked"),
  el("p", `The validators sealed this result at height ${number(q.proof.height)}.`),
  el("p.faint", pinned() ? "This browser checked that, with the key that you gave. " : "This browser checked that, with the key that this node gives. ",
    button("button.quiet", "trust", pinned() ? "Change it…" : "Use the founders’ key…")),
  path && [
    el("p.actions", button("button", "download", "Download the record", { path: path + "/export", name: fileOf(q) })),
    el("details", el("summary", "Check its votes too, offline"), verifyCommand(fileOf(q)))]);

const form = document.querySelector("#trust form");

export function openTrust() {
  [form.network.value, form.key.value] = [pinned()?.network ?? "", pinned()?.public_key ?? ""];
  open(form);
}

onSubmit(form, async () => {
  const given = { network: form.network.value.trim(), public_key: form.key.value.replace(/\s/g, "") };
  if (given.network || given.public_key) {
    await verifierOf(given).catch(() => { throw new Error("Those are not a network’s id and public key."); });
    localStorage.setItem("network", JSON.stringify(given));
  } else localStorage.removeItem("network");
  verifier = undefined;
  dispatchEvent(new Event("changed"));
});
