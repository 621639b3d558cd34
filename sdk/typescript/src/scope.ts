// Which questions a list or a stream could have.
import type { Session } from "./session.js";
import type { QuestionFilter, Reported } from "./types.js";

export type Scope = Pick<QuestionFilter, "contract" | "owner" | "app" | "key" | "named">;

/** A proof does not show this, since anyone can have the network prove a payout on a public policy of their own. */
export function inScope(
  { signer }: Session,
  scope: Scope,
  q: Pick<Reported, "contract" | "owner" | "app" | "key">,
): boolean {
  if ((["contract", "app", "key"] as const).some((name) => scope[name] && String(scope[name]) !== q[name]))
    return false;
  if (scope.owner) return scope.owner === "*" || scope.owner === q.owner;
  if (!signer || scope.contract || scope.named) return true;
  return signer.app === q.owner || signer.app === q.app;
}
