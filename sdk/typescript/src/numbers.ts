// Reads JSON so that an application's own integers keep every digit. One that a number cannot hold becomes a bigint.
/* eslint-disable @typescript-eslint/no-explicit-any -- parsed JSON has no static type */

/** The members of a question that hold an application's JSON. */
const verbatim = ["args", "metadata", "answer", "ranges"];

/** Reads sealed JSON, if there is any. */
export function parseSealed(bytes: Uint8Array | null): any {
  const text = bytes ? new TextDecoder().decode(bytes).trim() : "";
  return text ? parse(text, true) : undefined;
}

/**
 * Reads sealed args. Earlier rules let a one-off repeat a member, or have one in another case, so the validators
 * may have read other terms than its args seem to give. They then have only the member `@ambiguous`, which is their text.
 */
export function parseArgs(contract: string, bytes: Uint8Array | null): any {
  const args = parseSealed(bytes) ?? {};
  if (!bytes || !contract.startsWith("@")) return args;
  const [text, names] = [new TextDecoder().decode(bytes), Object.keys(args)];
  const members = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"/g, "").split(":").length - 1;
  return members === names.length && names.every((name) => /^[a-z_]+$/.test(name)) ? args : { "@ambiguous": text };
}

/** Reads a node's reply. The API's own numbers keep the types that it documents. */
export const parseReply = (text: string): any => parse(text, false);

function parse(text: string, own: boolean): any {
  const value = JSON.parse(text);
  if (!/[:,[]\s*-?\d{16}/.test(text)) return value;
  const quoted = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|(-?\d[\d.eE+-]*)/g, (token, number) =>
    number ? `"${number}"` : token,
  );
  return exact(value, JSON.parse(quoted), own);
}

/** Walks a value beside its twin, in which each number is the text that it was written as. */
function exact(value: any, written: any, own: boolean): any {
  if (typeof value === "number")
    return !own || Number.isSafeInteger(value) || /[.eE]/.test(written) ? value : BigInt(written);
  if (Array.isArray(value)) return value.map((item, i) => exact(item, written[i], own));
  if (typeof value !== "object" || value === null) return value;
  return Object.fromEntries(
    Object.entries(value).map(([name, item]) => [name, exact(item, written[name], own || verbatim.includes(name))]),
  );
}
