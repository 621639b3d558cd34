// Makes the outside check's calls through the TypeScript SDK. ../sdks.py says what it reads and writes.
import { createInterface } from "node:readline";
import { GaveUpError, RefusedError, Tallyhall, UndeterminedError } from "../../../sdk/typescript/dist/src/index.js";

const plain = (_, value) => (typeof value === "bigint" ? Number(value) : value);
const say = ({ n }, outcome) => console.log(JSON.stringify({ n, ...outcome }, plain));

function failed(error) {
  if (error instanceof UndeterminedError) return { got: error.question };
  if (error instanceof RefusedError) return { refused: error.problem.status };
  return { [error instanceof GaveUpError ? "doubt" : "error"]: String(error.stack ?? error) };
}

const calls = {
  ask: async (hall, o) => ({ got: await hall.ask(o.rows[0]) }),
  ask_all: async (hall, o) => ({
    rows: (await hall.askAll(o.rows)).map((r) => (r.error ? failed(r.error) : { got: r.question })),
  }),
  appeal: async (hall, o) => ({ got: await hall.appeal(o.id, o.key, o.reason) }),
  get: async (hall, o) => ({ got: await hall.get(o.id) }),
  wait: async (hall, o) => ({ got: await hall.wait(o.id, o.until) }),
  statements: async (hall, o) => ({ found: await hall.statements(o.id) }),
  async stream(hall, o) {
    for await (const got of hall.stream({ after: o.after })) {
      say(o, { got, seq: got.seq });
      if (--o.count === 0) return {};
    }
  },
};

let connect, lasting;
for await (const line of createInterface({ input: process.stdin })) {
  const o = JSON.parse(line);
  if (lasting) {
    calls[o.call](o.fresh ? connect() : lasting, o)
      .catch(failed)
      .then((outcome) => say(o, outcome));
  } else {
    connect = () => new Tallyhall({ ...o, publicKey: o.public_key, timeout: 1000 * o.timeout });
    lasting = connect();
  }
}
