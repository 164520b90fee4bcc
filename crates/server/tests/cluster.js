// Starts `insitu local` and `insitu serve` on logs that the tests control.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const BINARY = process.env.INSITU_BINARY ?? join(import.meta.dirname, "../../../target/debug/insitu");

// On an overloaded machine, the default would name healthy nodes as missing.
process.env.INSITU_STALL_TIMEOUT = "30s";

export const PUBLIC_NAME = "logs.example.test";

/** Returns stdout, and throws an error with stderr if the exit code is not 0. */
export function runCommand(...commandArguments) {
  return execFileSync(BINARY, commandArguments, { encoding: "utf8", stdio: "pipe", timeout: 60_000 });
}

/** Returns the process and the line that it prints once it is ready. */
async function startCommand(...commandArguments) {
  const child = spawn(BINARY, commandArguments, { stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of createInterface(child.stdout)) {
    if (line.startsWith("ready")) return { child, line };
  }
  throw new Error(`insitu ${commandArguments[0]} exited before it was ready`);
}

/** `eventsByNode` maps a node's name to the objects that become its JSON log. */
export async function startCluster(eventsByNode) {
  const directory = mkdtempSync(join(tmpdir(), "insitu-ui-"));
  const [logs, state] = [join(directory, "logs"), join(directory, "state")];
  for (const [node, events] of Object.entries(eventsByNode)) {
    mkdirSync(join(logs, node), { recursive: true });
    writeFileSync(
      join(logs, node, `${node}.log`),
      events.map((event) => `${JSON.stringify(event)}\n`).join(""),
    );
  }
  const local = await startCommand("local", "--logs", logs, "--state", state);
  const config = join(state, "client.toml");
  const serve = await startCommand(
    "serve",
    "--config",
    config,
    "--listen",
    "127.0.0.1:0",
    "--host-name",
    "localhost",
    "--host-name",
    PUBLIC_NAME,
  );
  return {
    config,
    url: new URL(serve.line.split(" ")[1]),
    killAgent: (node) =>
      process.kill(Number(readFileSync(join(state, "nodes", node, "pid"), "utf8")), "SIGKILL"),
    async stop() {
      for (const { child } of [serve, local]) {
        child.kill();
        await once(child, "exit");
      }
      rmSync(directory, { recursive: true });
    },
  };
}

export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath });
}
