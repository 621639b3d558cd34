// Finds the network that `tallyhall dev` is running. Only this needs Node, and only once it is called.
import type { Config } from "./session.js";

interface Dev {
  token: string;
  network: string;
  public_key: string;
  nodes: { url: string }[];
}

interface Process {
  env: Record<string, string | undefined>;
  getBuiltinModule(name: "node:fs"): {
    existsSync(path: string): boolean;
    readFileSync(path: string, encoding: "utf8"): string;
  };
}

export function devConfig(dir?: string): Config {
  const { process } = globalThis as { process?: Process };
  if (!process) throw new Error("a dev network can be found only from Node");
  const fs = process.getBuiltinModule("node:fs");
  const where = dir || process.env.TALLYHALL_DIR || ".tallyhall";
  const file = `${where}/dev.json`;
  if (!fs.existsSync(file)) throw new Error(`no dev network is running in ${where}; start one with \`tallyhall dev\``);
  const dev = JSON.parse(fs.readFileSync(file, "utf8")) as Dev;
  const nodes = dev.nodes.map((node) => node.url);
  return {
    nodes,
    network: dev.network,
    publicKey: dev.public_key,
    token: process.env.TALLYHALL_TOKEN || dev.token,
    validators: Object.fromEntries(nodes.map((url, number) => [url, number])),
  };
}
