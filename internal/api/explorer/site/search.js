import { el } from "./dom.js";
import { call, part, untilLeft } from "./api.js";
import { claimTable } from "./claims.js";
import { card, empty, heading, policyLink } from "./parts.js";
import { validatorTable } from "./validators.js";

export async function search(_, query) {
  const text = query.get("q") ?? "", lower = text.toLowerCase();
  const [{ questions, contracts, more }, all] = await Promise.all([call("search?q=" + part(text), untilLeft()), call("validators")]);
  const validators = all.filter(v => lower === "v" + v.index || [v.operator, v.family].some(name => name.toLowerCase().includes(lower)));

  const routes = [...questions.map(q => "claims/" + part(q.id)), ...contracts.map(id => "policies/" + part(id)), ...validators.map(v => "validators/" + v.index)];
  if (routes.length === 1 && new URLSearchParams(location.hash.split("?")[1]).get("q") === text) location.replace("#/" + routes[0]);

  return { title: "Search", every: 10_000, view: [
    heading("Search", el("bdi", text)),
    !routes.length && empty("This node found nothing that you may read. Try a whole claim number, part of a policy’s id, or a validator such as v3."),
    questions.length > 0 && card("Claims", claimTable(questions)),
    contracts.length > 0 && card("Policies", el("ul.names", contracts.map(id => el("li", policyLink(id))))),
    more && el("p.faint", "There are more than these. Type more of the id, or use the filters of Claims or Policies."),
    validators.length > 0 && card("Validators", validatorTable(validators)),
  ] };
}
