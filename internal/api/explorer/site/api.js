// Amounts are 64-bit, and a double would round the large ones.
const exactly = (key, value, context) =>
  !key.endsWith("_ns") && !Number.isSafeInteger(value) && /^\d+$/.test(context?.source) ? BigInt(context.source) : value;

// The token goes only to this node, and is forgotten when the tab is closed.
export const session = {
  get token() { return sessionStorage.getItem("token") ?? ""; },
  set token(token) { sessionStorage.setItem("token", token); },
};

export const send = (path, request = {}) => fetch("v1/" + path, {
  signal: AbortSignal.timeout(20_000), ...request,
  headers: { ...session.token && { Authorization: "Bearer " + session.token }, ...request.headers },
});

// call returns a reply's JSON, or throws an error that has its status.
export async function call(path, request = {}) {
  let response, body;
  try {
    response = await send(path, request);
    body = JSON.parse(await response.text(), exactly);
  } catch {
    throw new Error("This node does not answer.");
  }
  if (!response.ok) throw Object.assign(new Error(body.errors?.[0]?.message ?? body.detail ?? body.title), { status: response.status });
  return body;
}

export const part = encodeURIComponent;
