// What validators did in a month, by which they are paid.

import { el, set } from "./dom.js";
import { call, lazily, query as queryOf } from "./api.js";
import { button, card, claimLink, empty, faint, input, link, moment, number, table } from "./parts.js";

const inAll = tokens => number(tokens.input + tokens.output);

export async function timesheet(query) {
  const { month, closed, since, validators } = await call("validators/timesheet?" + queryOf({ month: query.get("month") }));
  return [
    el("div.filters", el("form",
      set(el("input"), { type: "hidden", name: "show", value: "month" }),
      input(query, "month", "Month, in UTC", { type: "month", value: month }),
      set(button("button", "download", "Export CSV", { path: `validators/timesheet?format=csv&month=${month}`, name: `validators-${month}.csv` }), { type: "button" }))),
    el("p.faint", closed ? "The month is closed. " : "The month has not ended. ", "Pay by tokens: those are its votes, at the middle of what the others reported for a vote."),
    !since ? empty("The network counted no block in this month.")
      : table(["Validator", "@Operator", "#Seats", "#Dissents", "#Absences", "#Tokens", "#Its own report"], validators.map(w => [
        link(`validators/${w.index}?month=${month}`, "v" + w.index), w.operator, number(w.seats), number(w.dissents), number(w.absences), inAll(w.tokens), inAll(w.reported)])),
  ];
}

export function dissents(validator, month) {
  const list = lazily("dissents", () => call("dissents?" + queryOf({ validator, month })));
  return card(`Dissents ${month ? "in " + month : "this month"}`, !list?.count ? empty(list ? "There are none." : "Looking…") : [
    el("p.faint", `The latest ${list.dissents.length} of ${number(list.count)}.`),
    table(["@Claim on", "When", "#Hearing"], list.dissents.map(d =>
      [d.question ? claimLink({ id: d.question, key: d.contract }) : faint("none that you may read"), moment(d.at), String(d.hearing)]))]);
}
