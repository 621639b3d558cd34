// What is hashed and signed. docs/API.md defines each of these.
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import type { Webhook } from "./types.js";

const kinds = { ask: 1, appeal: 2, publish: 3, create: 4, enrol: 5 };
const utf8 = new TextEncoder();

/** What an application signs. */
export interface Request {
  kind: keyof typeof kinds;
  app: string;
  key?: string;
  subject?: string;
  body?: string;
}

export function hash(purpose: string, ...parts: (string | Uint8Array)[]): Uint8Array {
  const sum = sha256.create();
  for (const part of [`tallyhall/${purpose}`, ...parts]) {
    const bytes = typeof part === "string" ? utf8.encode(part) : part;
    sum.update(eightBytes(bytes.length).subarray(4)).update(bytes);
  }
  return sum.digest();
}

export function eightBytes(n: number): Uint8Array {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, BigInt(n));
  return bytes;
}

export function digest({ kind, app, key = "", subject = "", body = "" }: Request): string {
  return hex.encode(hash("request", Uint8Array.of(kinds[kind]), app, key, subject, body));
}

/** The id of the question that app asks under key. It is known before any node replies. */
export function questionId(app: string, key: string): string {
  return hex.encode(hash("question", app, key).subarray(0, 16));
}

/** A new application key: `key` to keep, and `publicKey` for an admin to enrol. */
export function generateKey(): { key: string; publicKey: Uint8Array } {
  const { secretKey, publicKey } = ed25519.keygen();
  return { key: hex.encode(secretKey), publicKey };
}

/** Signs for one application on one network. */
export class Signer {
  readonly #network: Uint8Array;
  readonly #key: Uint8Array;

  constructor(network: string, key: string) {
    this.#network = hex.decode(network);
    this.#key = hex.decode(key.trim());
    if (this.#key.length !== 32) throw new TypeError("an application's key is 64 hexadecimal digits");
  }

  request(request: Request): string {
    return this.#sign("request signature", hex.decode(digest(request)));
  }

  webhookCall(validator: number, app: string, method: string, unix: number, hook: Partial<Webhook>): string {
    const { name = "", url = "", secret = "", after = 0 } = hook;
    return this.#sign(
      "webhook call",
      eightBytes(validator),
      app,
      method,
      eightBytes(unix),
      name,
      url,
      secret,
      eightBytes(after),
    );
  }

  #sign(purpose: string, ...parts: (string | Uint8Array)[]): string {
    return hex.encode(ed25519.sign(hash(purpose, this.#network, ...parts), this.#key));
  }
}
