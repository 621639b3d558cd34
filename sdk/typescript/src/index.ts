export { Tallyhall, type RowResult } from "./client.js";
export type { Config } from "./session.js";
export { BadProofError, ForkError, GaveUpError, RefusedError, UndeterminedError, type Load } from "./errors.js";
export type { components, operations, paths } from "./openapi.js";
export { generateHolder, generateKey, pin, questionId, templateDigest, termsDigest } from "./signing.js";
export type { EventOptions, StreamOptions } from "./stream.js";
export type * from "./types.js";
export { Verifier } from "./verifier.js";
