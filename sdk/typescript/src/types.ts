// The API's types, which come from its OpenAPI document, and the stricter ones
// that the SDK returns once it has checked a proof.
import type { components, operations } from "./openapi.js";

type Schemas = components["schemas"];

export type Account = Schemas["Account"];
export type Adjustment = Schemas["Adjustment"];
export type Cap = Schemas["Cap"];
export type Spending = Schemas["Spending"];
export type Tokens = Schemas["Tokens"];
export type Key = Schemas["Key"];
export type Statement = Schemas["Statement"];
export type TemplateSummary = Schemas["TemplateSummary"];
export type SiteRate = Schemas["SiteRate"];
export type SiteList = Schemas["SiteList"];
export type Totals = Schemas["Totals"];
export type Amendment = Schemas["Amendment"];
export type Move = Schemas["Move"];
export type PolicyChange = Schemas["PolicyChange"];
export type ChangeCheck = Schemas["ChangeCheck"];
export type Edition = Schemas["Edition"];
export type Renewal = Schemas["Renewal"];
export type Cancellation = Schemas["Cancellation"];
export type Revision = Schemas["Revision"];
export type Schedule = Schemas["Schedule"];
export type Watch = Schemas["Watch"];
export type Sweep = Schemas["Sweep"];
export type Application = Schemas["Application"];
export type BatchReply = Schemas["BatchReply"];
export type Contract = Schemas["Contract"];
export type ContractList = Schemas["ContractList"];
export type Epoch = Schemas["Epoch"];
export type NodeStatus = Schemas["NodeStatus"];
export type OneOff = Schemas["OneOffBody"] & { key: string };
export type Quote = Schemas["Quote"];
export type Policy = Schemas["Policy"];
export type PolicyCheck = Schemas["PolicyCheck"];
export type Problem = Schemas["Problem"];
export type Proof = Schemas["Proof"];
export type QuestionList = Schemas["QuestionList"];
export type Receipt = Schemas["Receipt"];
export type Template = Schemas["Template"];
export type Timesheet = Schemas["Timesheet"];
export type DissentList = Schemas["DissentList"];
export type Validator = Schemas["Validator"];
export type VoteRecord = Schemas["Record"];
export type Webhook = Schemas["Webhook"];
export type WebhookStatus = Schemas["WebhookStatus"];

/** A question as one node reports it. Nobody should pay on it. */
export type Reported = Schemas["Question"];
export type ReportedEvent = Schemas["Event"];

type Query<Op extends keyof operations> = Omit<NonNullable<operations[Op]["parameters"]["query"]>, "cursor" | "format">;
export type QuestionFilter = Query<"list-questions">;
export type TotalsFilter = Query<"total-questions">;
export type ClaimFilter = Query<"list-claims">;
export type ContractFilter = Query<"list-contracts">;

/** A question that has not ended. It is one node's word. */
export type Open = Omit<Reported, "status" | "outcome" | "paid" | "quotes" | "proof" | "receipt"> & {
  status: "pending" | "accepted";
};

type Asked =
  | "id"
  | "contract"
  | "owner"
  | "template"
  | "app"
  | "key"
  | "args"
  | "metadata"
  | "currency"
  | "policy_metadata"
  | "links"
  | "statement_hash"
  | "request";

interface Sealed extends Pick<Reported, Asked | "rounds" | "tokens"> {
  asked_at: Date;
  ended_at: Date;
  /** The digest of the template's source and the parameters that applied: see `termsDigest`. */
  terms: string;
  /** The revision of the policy that those parameters are from. */
  policy_version: number;
  policy_made_at: Date;
  /** The payer may have signed a start of cover before the policy was made. */
  cover_from: Date;
  /** The `seq` of the last result on a contract of the same owner, or 0. */
  previous: number;
  /** Its place among all ended questions, from 1, at every node. */
  seq: number;
  /** Its place on its contract, from 1; 0 if no answer was ever accepted. */
  position: number;
  record_digest: string;
  proof: Proof;
}

/**
 * It is "denied" only if the evidence settles that nothing is owed. It is "unresolved"
 * if the evidence does not settle the sum, even where a part was paid.
 */
export type Outcome = NonNullable<Reported["outcome"]>;

/** A proved answer. Amounts have 64 bits, which a number cannot hold. */
export interface Final extends Sealed {
  status: "final";
  outcome: Outcome;
  answer: unknown;
  ranges: Record<string, { min: number; max: number }>;
  /** For a one-off question: the passages that one validator gave, of those who agreed. */
  quotes?: Quote[];
  /** Codes for why less is due than the answer alone suggests, joined by commas. With `adjusted`, the answer is an adjuster's word. */
  note: string;
  /** Empty, unless something was passed over, such as a link that could not be read. */
  reason: string;
  award: bigint;
  paid: bigint;
}

/** It has no `paid`, so code that forgets to look at `status` does not compile. */
export interface Undetermined extends Sealed {
  status: "undetermined";
  outcome: "unresolved";
  cause: NonNullable<Reported["cause"]>;
  reason: string;
}

export type Ended = Final | Undetermined;
export type Question = Open | Ended;

/** One step in a question's life. Only its end is proved. */
export type Event = Omit<ReportedEvent, "question"> & { question: Question };

/** A question, with the proof that a request about it is on the log. */
export type Acknowledged = Question & { receipt: Receipt };

/** What a wait may wait for. Every wait is over when the question ends. */
export type Until = NonNullable<Query<"get-question">["wait"]>;

/** One question to ask. The same key and arguments always name the same question. */
export interface Row {
  contract: string;
  key: string;
  args?: Record<string, unknown>;
  /** It comes back with the result. It goes on the log, so it should hold nothing personal. */
  metadata?: Record<string, unknown>;
  /** Articles for the validators to read too. */
  links?: string[];
  /** The claimant's own words. They stay off the log, reach no model, and can be erased. */
  statement?: string;
}

export interface CallOptions {
  /** Calls try other nodes until this aborts. Without it, the client's `timeout` applies. */
  signal?: AbortSignal;
}
