// The API calls a policy a contract, and a claim a question.
import { el } from "./dom.js";
import { call, part } from "./api.js";
import { badge, card, empty, faint, fields, heading, number, outcome, pager, policyLink, questionLink, standing, table, tabs, value } from "./parts.js";

const page = query => "limit=50" + (query.has("after") ? "&cursor=" + part(query.get("after")) : "");

export async function policies(_, query) {
  const { contracts, next } = await call("contracts?" + page(query));
  return { title: "Policies", view: [
    heading("Each is a template with its terms filled in", "Policies"),
    card("", contracts.length
      ? table(["@Policy", "@Template", "@Owner", "State", "#Accepted"], contracts.map(c =>
        [policyLink(c.id), c.template, c.owner, el("span.gist", value(c.state)), number(c.positions)]))
      : empty("There are none yet. ", el("code", "tallyhall contract create"), " makes one."),
    pager("policies", query, next)),
  ] };
}

const filters = new Map([["", ""], ["open", "&status=open"], ["disputed", "&disputed=true"], ["paid", "&paid=true"], ["undetermined", "&status=undetermined"]]);

export async function policy(id, query) {
  const route = "policies/" + part(id), path = "contracts/" + part(id);
  const [c, { questions, next }] = await Promise.all([call(path), call(`${path}/questions?${page(query)}${filters.get(query.get("show")) ?? ""}`)]);
  return { title: c.id, view: [
    heading("Policy", c.id, el("p.faint", `Made by ${c.owner}, from the template ${c.template}`)),
    el("div.columns.even",
      card("Terms", fields(c.params)),
      card("Where it stands", fields(c.state),
        fields({ answers_accepted: c.positions, may_ask: [c.owner, ...c.askers ?? []], ...c.appellants && { may_only_appeal: c.appellants } }))),
    card("Claims, in the order that they settle",
      tabs(route, query.get("show"), [...filters.keys()].map(name => [name, name || "all"])),
      questions.length
        ? table(["Position", "Claim", "Status", "Answer", "#Award", "#Paid"], questions.map(q =>
          [q.position ?? faint("–"), questionLink(q.id), badge(standing(q)), outcome(q), q.answer ? number(q.award) : "–", q.status === "final" ? number(q.paid) : "–"]))
        : empty("There are none."),
      pager(route, query, next)),
  ] };
}
