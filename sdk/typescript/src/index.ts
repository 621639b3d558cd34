export { Tallyhall, type Config, type RowResult } from "./client.js";
export { BadProofError, ForkError, GaveUpError, RefusedError, UndeterminedError } from "./errors.js";
export type { components, operations, paths } from "./openapi.js";
export { generateKey, questionId } from "./signing.js";
export type { StreamOptions } from "./stream.js";
export type * from "./types.js";
export { Verifier } from "./verifier.js";
