// How pages talk to the node.

// Amounts are 64-bit, and a double would round the large ones.
const exactly = (key, value, context) =>
  typeof value === "number" && !key.endsWith("_ns") && !Number.isSafeInteger(value) && /^\d+$/.test(context?.source) ? BigInt(context.source) : value;

// json writes such amounts back with every digit.
export const json = value => JSON.stringify(value, (_, v) => typeof v === "bigint" ? JSON.rawJSON(String(v)) : v);

// The token goes only to this node, and is forgotten when the tab is closed.
export const session = {
  ...JSON.parse(sessionStorage.getItem("session")), // token, app and scopes
  may(scope) { return this.scopes?.includes(scope) ?? false; },
};

// Deadlines go by the node's clock, since a desk's may be minutes out.
let skew = 0;
export const now = () => Date.now() + skew;

const deskWords = { contract: "policy", contracts: "policies", question: "claim", questions: "claims" };

// inDeskWords rewords an error of the API, apart from the names and commands that it quotes.
// The API advises a program to try another node, which is no help to a person when the whole network has halted.
const inDeskWords = message => message.replace(/^args\./, "")
  .replace(/"[^"]*"|`[^`]*`|tallyhall \w+|(?<![\w./-])(?:contract|question)s?\b/g, word => deskWords[word] ?? word)
  .replace("; send the same request to another", ". The Validators page shows whether the whole network has halted");

async function send(path, { signal, timeout = 20_000, ...request } = {}) {
  const response = await fetch("v1/" + path, {
    ...request, signal: AbortSignal.any([signal, timeout && AbortSignal.timeout(timeout)].filter(Boolean)),
    headers: { ...session.token && { Authorization: "Bearer " + session.token }, ...request.headers },
  }).catch(() => { throw new Error("This node does not answer."); });
  const off = Date.parse(response.headers.get("Date")) - Date.now(); // good to a second or so
  skew = Math.abs(off) > 3000 ? off : 0;
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: "This node does not answer." }));
  const message = inDeskWords(problem.errors?.[0]?.message ?? problem.detail ?? problem.title);
  throw Object.assign(new Error(message), { status: response.status, code: problem.code });
}

const slowAfter = 3000;
const awaited = new Set(); // the calls that are under way, and should be quick
export const isSlow = () => [...awaited].some(({ began }) => Date.now() - began > slowAfter);

// call returns a reply's JSON, or throws an error that has its status. Only a call that is lengthy may take long without a warning.
export async function call(path, { lengthy = false, ...request } = {}) {
  const mine = { began: Date.now() };
  if (!lengthy) awaited.add(mine);
  try {
    return JSON.parse(await (await send(path, request)).text(), exactly);
  } finally {
    awaited.delete(mine);
  }
}

export const retryPause = 1000;
const retryFor = 30_000; // and no longer, since its sender may need another node in time

// post sends the very same request again while the node says 503, as it does when the log stalls.
export async function post(path, key, body) {
  const request = { method: "POST", headers: { "Idempotency-Key": key, "Content-Type": "application/json" }, body }, until = Date.now() + retryFor;
  for (;;) {
    try {
      return await call(path, request);
    } catch (error) {
      if (error.status !== 503 || Date.now() > until) throw error;
    }
    await new Promise(resolve => setTimeout(resolve, retryPause));
  }
}

// A plain link could not carry the token.
export async function download(path, name) {
  const href = URL.createObjectURL(await (await send(path, { timeout: 0 })).blob());
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}

export const part = encodeURIComponent;

// query leaves out what is empty.
export const query = parameters => new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();

const loads = new Map();
let visit = new AbortController();

// untilLeft aborts a call once the reader has left the page that is showing now, so that the node stops working on it.
export const untilLeft = () => ({ signal: visit.signal });

export function leavePage() {
  visit.abort();
  visit = new AbortController();
  loads.clear();
}

export const failedLoad = () => [...loads.values()].find(entry => entry.error && Date.now() - entry.wanted < 5000)?.error;

const shortestPause = 2000;

// lazily returns what load last gave, or undefined at first, so that no page waits for a sum over a million
// claims. The page is redrawn when it comes. A load that is slow twice running is repeated less often, to spare
// the node. One that was slow only once, or that failed, says nothing of its cost: the node may have stalled.
export function lazily(key, load, longestPause = 6000) {
  const entry = loads.get(key) ?? loads.set(key, { due: 0, took: 0 }).get(key), began = Date.now();
  entry.wanted = began;
  if (began >= entry.due) {
    entry.due = Infinity;
    load().then(value => Object.assign(entry, { value, error: undefined }), error => { entry.error = error; }).then(() => {
      const took = entry.error ? 0 : Date.now() - began, pause = Math.min(5 * took, 5 * entry.took, longestPause);
      Object.assign(entry, { took, due: Date.now() + Math.max(shortestPause, pause) });
      if (loads.get(key) === entry) dispatchEvent(new Event("loaded"));
    });
  }
  return entry.value;
}

const templates = new Map(); // They never change.

export async function template(name) {
  if (!templates.has(name)) templates.set(name, await call("templates/" + part(name)));
  return templates.get(name);
}
