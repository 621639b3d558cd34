// Makes an old claim's args and metadata fit to send again. Rules 5 took JSON that is now refused.

const [maxDepth, tooLarge] = [64, 1e308];

/** Replaces each half of a surrogate pair by U+FFFD, as the validators read it. */
export function respelled(value: unknown): unknown {
  if (typeof value === "string") return value.replace(/\p{Surrogate}/gu, "\ufffd");
  if (Array.isArray(value)) return value.map(respelled);
  if (typeof value !== "object" || value === null) return value;
  return Object.fromEntries(Object.entries(value).map((pair) => pair.map(respelled) as [string, unknown]));
}

/** False if a number is too large to be sent, or lists and objects nest too deep. */
export function isInBounds(value: unknown, depth = 1): boolean {
  if (typeof value === "number" || typeof value === "bigint") return Math.abs(Number(value)) < tooLarge;
  if (typeof value !== "object" || value === null) return true;
  return depth <= maxDepth && Object.values(value).every((item) => isInBounds(item, depth + 1));
}
