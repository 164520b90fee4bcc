// What the page's buttons do once the session of a sign-in has ended.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launchBrowser } from "./browser.js";
import { runCommand, startCommand, stopCommand } from "./cluster.js";
import { CLIENT_SECRET, logIn, startProvider } from "./provider.js";

// The page must load within the session, also on a loaded machine.
const SESSION_SECONDS = 30;
const directory = mkdtempSync(join(tmpdir(), "insitu-session-"));
const getPath = (...names) => join(directory, ...names);
const commands = [];
let browser, provider, origin;

before(async () => {
  const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=provider
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE`.split(/\s+/);
  const [cert, key] = ["provider.pem", "provider.key"].map((name) => getPath(name));
  execFileSync("openssl", [...request, "-out", cert, "-keyout", key], { stdio: "pipe" });
  mkdirSync(getPath("logs"));
  const event = { time: new Date(Date.now() - 60_000).toISOString(), level: "error", msg: "failed" };
  writeFileSync(getPath("logs/app.log"), `${JSON.stringify(event)}\n`);
  const inventory = `[[node]]\nname = "a"\naddress = "127.0.58.1:7441"
log_directory = "${getPath("logs")}"\nstate_directory = "${getPath("state")}"\n`;
  writeFileSync(getPath("inventory.toml"), inventory);
  runCommand("init", "--inventory", getPath("inventory.toml"), "--dir", getPath("cluster"));
  commands.push(await startCommand({}, "agent", "--config", getPath("cluster/nodes/a/agent.toml")));
  runCommand("user", "add", "web", "--delegate", "oidc", "--dir", getPath("cluster"));
  provider = await startProvider({ cert: readFileSync(cert), key: readFileSync(key) }, { alice: ["sre"] });
  const server = await startCommand(
    { SSL_CERT_FILE: cert, INSITU_OIDC_CLIENT_SECRET: CLIENT_SECRET },
    ...["serve", "--config", getPath("cluster/users/web/client.toml"), "--listen", "127.0.0.1:0"],
    ...["--oidc-issuer", provider.issuer, "--oidc-client-id", "insitu", "--oidc-group", "sre=*"],
    ...["--oidc-session-lifetime", `${SESSION_SECONDS}s`],
  );
  commands.push(server);
  origin = new URL(server.line.split(" ")[1]).origin;
  provider.configure([`${origin}/auth/callback`]);
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  provider?.stop();
  for (const command of commands) await stopCommand(command);
  rmSync(directory, { recursive: true });
});

for (const [title, delaySeconds, expected] of [
  ["Export saves a file within the session", 0, /Exported 1 line/],
  ["after the session's end, Export says that it has failed", SESSION_SECONDS + 1, /The export failed/],
]) {
  test(title, async () => {
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    page.on("dialog", (dialog) => dialog.accept());
    await page.goto(`${origin}/?query=failed`);
    await logIn(page, "alice");
    const button = page.locator('#actions :text("Export")');
    await button.waitFor();
    // A chart that is asked for after the session's end would load the page again.
    await page.locator("#patterns .row[href]").waitFor();
    await page.waitForLoadState("networkidle");
    await setTimeout(1000 * delaySeconds);
    await button.click();
    await page.locator("#export > :not([aria-busy])").waitFor();
    if (delaySeconds > 0) await setTimeout(3000);
    assert.match(await page.locator("#export").textContent(), expected);
  });
}
