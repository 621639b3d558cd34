// Starts `tallyhall dev`: real validator processes, on free ports.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

export interface Cluster {
  token: string;
  app: string;
  dir: string;
  network: string;
  public_key: string;
  sites: string[];
  nodes: { url: string; pid: number }[];
  stop(): Promise<void>;
}

export async function startCluster(): Promise<Cluster> {
  const scratch = mkdtempSync(join(tmpdir(), "tallyhall-sdk-"));
  const [program, dir] = [join(scratch, "tallyhall"), join(scratch, "dev")];
  execFileSync("go", ["build", "-o", program, "./cmd/tallyhall"], { cwd: "../..", stdio: "inherit" });
  const dev = spawn(program, ["dev", "--dir", dir, "--port", "0"], { stdio: ["ignore", "ignore", "inherit"] });
  const exited = once(dev, "exit");
  process.once("exit", () => dev.kill());
  while (!existsSync(join(dir, "dev.json"))) {
    if (dev.exitCode !== null) throw new Error("tallyhall dev has stopped");
    await setTimeout(100);
  }
  return {
    ...JSON.parse(readFileSync(join(dir, "dev.json"), "utf8")),
    dir,
    async stop() {
      dev.kill();
      await exited;
      rmSync(scratch, { recursive: true });
    },
  };
}
