import { el, set } from "./dom.js";
import { call } from "./api.js";
import { badge, card, count, empty, figures, heading, notice, number, sentence, table, tabs, validatorLink } from "./parts.js";

const standing = v => v.joining ? "joining" : v.benched ? "benched" : v.absent ? "absent" : "serving";
const votes = v => v.agreed + v.lost;
const agreement = v => votes(v) ? `${(100 * v.agreed / votes(v)).toFixed(1)}%` : "–";
const troubled = v => v.benched || v.absent || v.misconduct;

export const validatorTable = list => table(["Validator", "Standing", "@Operator", "@Model family", "#With the verdict", "#Votes", "#Missed"], list.map(v => [
  validatorLink(v.index), [badge(standing(v)), " ", v.misconduct && el("span.badge.bad", "misconduct")], v.operator, v.family,
  [votes(v) > 0 && set(el("progress"), { max: votes(v), value: v.agreed, "aria-hidden": true }), agreement(v)], number(votes(v)), number(v.missed)]));

export async function validators(_, query) {
  const all = await call("validators"), distinct = key => new Set(all.map(v => v[key])).size;
  const shown = query.get("show") === "troubled" ? all.filter(troubled) : all;
  const those = (label, test, note) => [label, all.filter(test).length, note, all.some(test) ? "warn" : "plain"];
  return { title: "Validators", view: [
    heading(`${count(distinct("operator"), "operator")} · ${count(distinct("family"), "model family", "model families")}`, "Validators"),
    figures(
      ["Serving", all.filter(v => standing(v) === "serving").length, `of ${all.length}`],
      those("Absent", v => v.absent, "not heard on the log"),
      those("Benched", v => v.benched, "drawn last, as new or for a poor record"),
      those("Misconduct", v => v.misconduct, "proved by their own signatures")),
    card("", tabs("validators", query.get("show"), [["", "all"], ["troubled", "in trouble"]]),
      shown.length ? validatorTable(shown) : empty("Every validator is in good standing.")),
  ] };
}

export async function validator(index) {
  const v = (await call("validators")).find(v => String(v.index) === index);
  if (!v) throw Object.assign(new Error("There is no such validator, or it has left the network."), { status: 404 });
  return { title: "v" + v.index, view: [
    heading("Validator", ["v" + v.index, " ", badge(standing(v))], el("p.faint", `Run by ${v.operator}, with a model of ${v.family}`)),
    el("div",
      v.joining && notice("warn", "It is new, or has new keys, and is drawn last until it has caught up with the log."),
      v.benched && !v.joining && notice("warn", "It often voted against the verdict, or missed its turn, so for a while it is drawn last. That is for speed: no promise rests on it."),
      v.absent && notice("warn", "Its records have stopped reaching the log, so ballots do not wait for it.")),
    figures(
      ["With the verdict", agreement(v), `of ${count(votes(v), "clear vote")}`], ["Agreed", number(v.agreed), "on the winning side"],
      ["Lost", number(v.lost), "on the losing side"], ["Missed", number(v.missed), "deadlines"]),
    card("Misconduct", v.misconduct
      ? table(["What it signed", "#Height", "#Ballot"], v.misconduct.map(m => [sentence(m.kind), number(m.height), m.ballot ?? "–"]))
      : empty("None is on record.")),
  ] };
}
