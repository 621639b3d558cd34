// How pages talk to the node.

// Amounts are 64-bit, and a double would round the large ones.
const exactly = (key, value, context) =>
  typeof value === "number" && !key.endsWith("_ns") && !Number.isSafeInteger(value) && /^\d+$/.test(context?.source) ? BigInt(context.source) : value;

// The token goes only to this node, and is forgotten when the tab is closed.
export const session = {
  ...JSON.parse(sessionStorage.getItem("session")), // token, app and scopes
  may(scope) { return this.scopes?.includes(scope) ?? false; },
};

// Deadlines go by the node's clock, since a desk's may be minutes out.
let skew = 0;
export const now = () => Date.now() + skew;

async function send(path, request = {}) {
  const response = await fetch("v1/" + path, {
    signal: AbortSignal.timeout(20_000), ...request,
    headers: { ...session.token && { Authorization: "Bearer " + session.token }, ...request.headers },
  }).catch(() => { throw new Error("This node does not answer."); });
  const off = Date.parse(response.headers.get("Date")) - Date.now(); // good to a second or so
  skew = Math.abs(off) > 3000 ? off : 0;
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: "This node does not answer." }));
  const message = (problem.errors?.[0]?.message ?? problem.detail ?? problem.title).replace(/^args\./, "");
  throw Object.assign(new Error(message), { status: response.status, code: problem.code });
}

// call returns a reply's JSON, or throws an error that has its status.
export const call = async (path, request) => JSON.parse(await (await send(path, request)).text(), exactly);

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
  const href = URL.createObjectURL(await (await send(path, { signal: undefined })).blob());
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}

export const part = encodeURIComponent;

// query leaves out what is empty.
export const query = parameters => new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();

const loads = new Map();
export const forgetLoads = () => loads.clear();
export const failedLoad = () => [...loads.values()].find(entry => entry.error && Date.now() - entry.wanted < 5000)?.error;

// lazily returns what load last gave, or undefined at first, so that no page waits for a sum over a million
// claims. The page is redrawn when it comes. The longer that a load takes, the less often it is repeated.
export function lazily(key, load) {
  const entry = loads.get(key) ?? loads.set(key, { due: 0 }).get(key), began = Date.now();
  entry.wanted = began;
  if (began >= entry.due) {
    entry.due = Infinity;
    load().then(value => Object.assign(entry, { value, error: undefined }), error => { entry.error = error; }).then(() => {
      entry.due = Date.now() + Math.max(2000, 5 * (Date.now() - began));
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
