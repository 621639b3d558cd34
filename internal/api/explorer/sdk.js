// What the site takes from the TypeScript SDK.
export { bundle, verifyAudit } from "../../../sdk/typescript/src/audit.ts";
export { Verifier } from "../../../sdk/typescript/src/verifier.ts";
