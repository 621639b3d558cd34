import type { Problem, Proof, Undetermined } from "./types.js";

/** A reply claims something that the network did not seal. */
export class BadProofError extends Error {
  override name = "BadProofError";
}

/**
 * Two proofs both hold, and contradict each other: the network has sealed two histories.
 * From then on the verifier throws this for every proof. Stop acting on results, and tell the operators.
 */
export class ForkError extends Error {
  override name = "ForkError";

  constructor(readonly evidence: { one: Proof; other: Proof }) {
    super(
      `the network has sealed two histories: its seals of the heights ${evidence.one.height} and ${evidence.other.height} contradict each other`,
    );
  }
}

/** What a failed `create` has left. It made no policy that is in neither list. */
export interface Load {
  /** The ids of those that are in force. */
  made: string[];
  /** Those that were sent, and may yet be. */
  inDoubt: string[];
  /** Every bad one by its index, if the check found any. Then none was made. */
  refused: Map<number, RefusedError>;
}

/** A node's refusal. The client throws one only once it is proved, or enough nodes have given it. */
export class RefusedError extends Error {
  override name = "RefusedError";
  /** Set by `create`, when it was given several policies. */
  declare load?: Load;

  constructor(
    readonly problem: Problem,
    /** Whether the network's seal proves the status and the code, in place of over a third of the nodes. */
    readonly proved = false,
  ) {
    super(`${problem.status} ${problem.title}: ${problem.detail ?? ""}`);
  }

  /** Stable, unlike the message: act on this. */
  get code(): string {
    return this.problem.code;
  }

  /** Whether a write will never be taken. If not, as after `unverified` or a proxy's 400, keep its key. */
  get forGood(): boolean {
    return [402, 403, 404, 409, 422].includes(this.problem.status);
  }
}

/** The question has ended, and will never have an answer. */
export class UndeterminedError extends Error {
  override name = "UndeterminedError";

  constructor(readonly question: Undetermined) {
    super(`question ${question.id} is undetermined: ${question.reason}`);
  }
}

/**
 * Time ran out. A write may still be taken, and it is safe to send it again.
 * A change of a webhook throws it too, if it may have been made and the webhooks have changed since. List them first.
 */
export class GaveUpError extends Error {
  override name = "GaveUpError";
  /** Set by `create`, when it was given several policies. */
  declare load?: Load;

  constructor(signal: AbortSignal, last: unknown) {
    super(`gave up: ${signal.reason}` + (last ? `; the last failure was ${last}` : ""), {
      cause: last ?? signal.reason,
    });
  }
}
