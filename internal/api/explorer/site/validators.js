import { el, set } from "./dom.js";
import { call } from "./api.js";
import { badge, card, count, empty, figures, heading, notice, number, table, tabs, validatorLink } from "./parts.js";

const standing = v => v.unreachable ? "down" : v.absent ? "absent" : v.trouble ? "troubled" : v.benched ? "benched" : "serving";
const tones = { serving: "good", absent: "warn", troubled: "warn", benched: "bad", down: "bad" };
const agreement = v => v.sat ? `${(100 * (v.sat - v.marked) / v.sat).toFixed(1)}%` : "–";
const troubled = v => standing(v) !== "serving" || v.false_shares;

export const validatorTable = list => table(["Validator", "Standing", "@Operator", "@Model family", "#With the others", "#Seats", "#Marked"], list.map(v => [
  validatorLink(v.index), [badge(standing(v), tones[standing(v)]), " ", v.false_shares && el("span.badge.bad", "misconduct")], v.operator, v.family,
  [v.sat > 0 && set(el("progress"), { max: v.sat, value: v.sat - v.marked, "aria-hidden": true }), agreement(v)], number(v.sat), number(v.marked)]));

export const isMissing = v => v.absent || v.unreachable;

export function whoIsDown(all) {
  const down = all.filter(v => v.unreachable);
  return down.length > 0 && notice("bad", `The log stands still, and ${down.length} of ${all.length} do not answer this node: `,
    down.map((v, i) => [i > 0 && ", ", validatorLink(v.index)]), ". Claims go on when over two thirds are back.");
}

export async function validators(_, query) {
  const all = await call("validators"), distinct = key => new Set(all.map(v => v[key])).size;
  const shown = query.get("show") === "troubled" ? all.filter(troubled) : all;
  const those = (label, test, note) => [label, all.filter(test).length, note, all.some(test) ? "warn" : "plain"];
  return { title: "Validators", every: 5000, view: [
    heading(`${count(distinct("operator"), "operator")} · ${count(distinct("family"), "model family", "model families")}`, "Validators"),
    el("div", whoIsDown(all)),
    figures(
      ["Serving", all.filter(v => standing(v) === "serving").length, `of ${all.length}`],
      those("Absent", isMissing, "not heard on the log"),
      those("Troubled", v => standing(v) === "troubled", "report a fault of their own"),
      those("Benched", v => v.benched, "drawn last, for a poor record"),
      those("Misconduct", v => v.false_shares, "proved by their own signatures")),
    tabs("validators", query, { "": "All", troubled: "In trouble" }),
    shown.length ? validatorTable(shown) : empty("Every validator is in good standing."),
  ] };
}

export async function validator(index) {
  const v = (await call("validators")).find(v => String(v.index) === index);
  if (!v) throw Object.assign(new Error("There is no such validator, or it has left the network."), { status: 404 });
  return { title: "v" + v.index, view: [
    heading("Validator", ["v" + v.index, " ", badge(standing(v), tones[standing(v)])], el("p.faint", `Run by ${v.operator}, with a model of ${v.family}`)),
    el("div",
      v.trouble && notice("warn", `It says that ${v.trouble}.`),
      v.benched && notice("warn", "It often differed from the others, or gave no answer, so for a while it is drawn last. That is for speed: no promise rests on it."),
      v.absent && notice("warn", "Its records have stopped reaching the log.")),
    figures(
      ["With the others", agreement(v), `of ${count(v.sat, "seat")}`], ["Marked", number(v.marked), "for differing, or giving no answer"],
      ["Tokens", number(v.tokens.input + v.tokens.output), "spent by its model, on its own word"]),
    card("Misconduct", v.false_shares ? el("p", `It has signed ${count(v.false_shares, "false share")} of a seal.`) : empty("None is on record.")),
  ] };
}
