// Starts `insitu local` and `insitu serve` on logs that the tests control.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, mkdirSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";

export const BINARY = process.env.INSITU_BINARY ?? join(import.meta.dirname, "../../../target/debug/insitu");

// On an overloaded machine, the default would name healthy nodes as missing.
process.env.INSITU_STALL_TIMEOUT = "30s";

export const PUBLIC_NAME = "logs.example.test";

/** Returns stdout, and throws an error with stderr if the exit code is not 0. */
export function runCommand(...commandArguments) {
  return execFileSync(BINARY, commandArguments, { encoding: "utf8", stdio: "pipe", timeout: 60_000 });
}

/** Returns the process and the line that it prints once it is ready. */
export async function startCommand(environment, ...commandArguments) {
  const env = { ...process.env, ...environment };
  const child = spawn(environment.INSITU_BINARY ?? BINARY, commandArguments, {
    env,
    stdio: ["ignore", "pipe", "inherit"],
  });
  for await (const line of createInterface(child.stdout)) {
    if (line.startsWith("ready")) return { child, line };
  }
  throw new Error(`insitu ${commandArguments[0]} exited before it was ready`);
}

export async function stopCommand({ child }) {
  if (child.kill()) await once(child, "exit");
}

/**
 * `source` is a directory of logs, or maps a node's name to the objects that become its JSON log. The server runs in
 * another time zone than the agents and the browser.
 */
export async function startCluster(source, serverEnvironment = {}) {
  const directory = mkdtempSync(join(tmpdir(), "insitu-ui-"));
  const logs = typeof source === "string" ? source : join(directory, "logs");
  const state = join(directory, "state");
  const appendBytes = (node, bytes, name = `${node}.log`) => {
    mkdirSync(dirname(join(logs, node, name)), { recursive: true });
    appendFileSync(join(logs, node, name), bytes);
  };
  const appendEvents = (node, events) =>
    appendBytes(node, events.map((event) => `${JSON.stringify(event)}\n`).join(""));
  if (logs !== source) for (const [node, events] of Object.entries(source)) appendEvents(node, events);
  const local = await startCommand({ TZ: "UTC" }, "local", "--logs", logs, "--state", state);
  const config = join(state, "client.toml");
  const hostNames = ["--host-name", "localhost", "--host-name", PUBLIC_NAME];
  const serve = await startCommand(
    { TZ: "Asia/Kolkata", ...serverEnvironment },
    "serve",
    "--config",
    config,
    "--listen",
    "127.0.0.1:0",
    ...hostNames,
  );
  const servers = [serve];
  /** Starts a further server, and returns its URL. */
  const startServer = async (...flags) => {
    servers.push(await startCommand({}, "serve", "--listen", "127.0.0.1:0", ...flags));
    return new URL(servers.at(-1).line.split(" ")[1]);
  };
  return {
    config,
    startServer,
    /** Starts a second server with a self-signed certificate, and returns its URL. */
    startTlsServer() {
      const [certificate, key] = ["certificate.pem", "key.pem"].map((name) => join(directory, name));
      const request = ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost"];
      execFileSync("openssl", [...request, "-out", certificate, "-keyout", key], { stdio: "pipe" });
      return startServer("--config", config, "--tls-certificate", certificate, "--tls-key", key);
    },
    /** Returns the path of a new file that is removed with the cluster. */
    writeFile(name, text) {
      appendFileSync(join(directory, name), text);
      return join(directory, name);
    },
    appendBytes,
    appendEvents,
    url: new URL(serve.line.split(" ")[1]),
    killAgent: (node, signal = "SIGKILL") =>
      process.kill(Number(readFileSync(join(state, "nodes", node, "pid"), "utf8")), signal),
    /** Starts an agent that was killed. */
    async startAgent(node) {
      const config = join(state, "nodes", node, "agent.toml");
      servers.push(await startCommand({ TZ: "UTC" }, "agent", "--config", config));
    },
    stopServer: () => stopCommand(serve),
    signalServer: (signal) => serve.child.kill(signal),
    async stop() {
      for (const server of servers) await stopCommand(server);
      await stopCommand(local);
      rmSync(directory, { recursive: true });
    },
  };
}
