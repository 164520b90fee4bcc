// Sign-in with a real provider, browser and agents. With $INSITU_OLD_BINARY, also with an agent of 0.3.0.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { copyFileSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { connect } from "node:tls";
import { WebSocket } from "ws";
import { getTraceId, launchBrowser, parseRecords } from "./browser.js";
import { runCommand, startCommand, stopCommand } from "./cluster.js";
import { CLIENT_SECRET, logIn, startProvider } from "./provider.js";

const NODES = ["a", "b"];
const TOKEN = "the-token-of-the-server";
const [PUBLIC_TRACE, SECRET_TRACE] = [1, 2].map(getTraceId);
const RULES = `[[query]]
name = "errors"
search = "level:error"
since = "1d"
by = ["card"]
alert = { condition = "count > 0", every = "1s" }
`;
const groups = {
  alice: ["developers"],
  bob: [
    "cn=payments,dc=example",
    "developers",
    ...Array.from({ length: 500 }, (_, index) => `team-${index}`),
  ],
  carol: ["operators"],
  dave: ["developers", "operators"],
  erin: ["developers"],
  mallory: ["default", "payments", "*"],
};
const directory = mkdtempSync(join(tmpdir(), "insitu-sign-in-"));
const getPath = (...names) => join(directory, ...names);
const [agents, servers, pages] = [{}, [], {}];
let browser, provider, origin, replicaOrigin, redirectUris;

async function waitUntil(isDone) {
  for (const deadline = Date.now() + 60_000; !(await isDone()); await setTimeout(100))
    assert.ok(Date.now() < deadline, `timeout: ${isDone}`);
}

/** A loopback address of its own keeps other tests' connections off the port. */
async function reserveAddress() {
  const server = createServer().listen(0, "127.0.57.1");
  await once(server, "listening");
  const { address, port } = server.address();
  await once(server.close(), "close");
  return `${address}:${port}`;
}

function createCertificate(name) {
  const [cert, key] = [`${name}.pem`, `${name}.key`].map((file) => getPath(file));
  const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=${name}
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE`.split(/\s+/);
  execFileSync("openssl", [...request, "-out", cert, "-keyout", key], { stdio: "pipe" });
  return { cert: readFileSync(cert), key: readFileSync(key) };
}

function writeLogs(node) {
  const time = new Date(Date.now() - 60_000).toISOString();
  const event = { time, level: "error", span_id: "1".repeat(16) };
  const logs = {
    shop: [{ ...event, service: "shop", msg: `public-line-${node}`, trace_id: PUBLIC_TRACE }],
    vault: [PUBLIC_TRACE, SECRET_TRACE].map((trace_id) => ({
      ...event,
      span_id: "2".repeat(16),
      parent_span_id: event.span_id,
      service: "secret-service",
      msg: `secret-line-${node}`,
      card: "secret-card",
      trace_id,
    })),
  };
  mkdirSync(getPath(node));
  for (const [name, events] of Object.entries(logs))
    writeFileSync(getPath(node, `${name}.log`), events.map((it) => `${JSON.stringify(it)}\n`).join(""));
}

async function startAgent(node, environment = {}) {
  const config = getPath("cluster/nodes", node, "agent.toml");
  agents[node] = await startCommand(environment, "agent", "--config", config);
}

const runUserCommand = (...flags) => runCommand("user", ...flags, "--dir", getPath("cluster"));

const listServerFlags = (user) => [
  ...["serve", "--config", getPath("cluster/users", user, "client.toml")],
  ...["--oidc-issuer", provider.issuer, "--oidc-client-id", "insitu"],
];

async function startServer(...flags) {
  const environment = { SSL_CERT_FILE: getPath("provider.pem"), INSITU_OIDC_CLIENT_SECRET: CLIENT_SECRET };
  const rules = ["developers=default", "cn=payments,dc=example=payments", "operators=*"];
  const server = await startCommand(
    environment,
    ...listServerFlags("web"),
    ...["--listen", "127.0.0.1:0", "--host-name", "localhost", "--rules", getPath("rules.toml")],
    ...["--tls-certificate", getPath("server.pem"), "--tls-key", getPath("server.key")],
    ...rules.flatMap((rule) => ["--oidc-group", rule]),
    ...flags,
  );
  servers.push(server);
  assert.match(server.line, /^ready: https:\/\/localhost:\d+\/$/);
  return new URL(server.line.split(" ")[1]).origin;
}

const createPage = () => browser.newPage({ ignoreHTTPSErrors: true });

async function signIn(account, url = origin) {
  const page = await createPage();
  await page.goto(url);
  await logIn(page, account);
  return page;
}

/** Starts a sign-in at `base` for a `page` that has a session at the provider, and stops before its last request. */
async function fetchCallbackUrl(page, base) {
  let url = `${base}/auth/sign-in`;
  while (!url.startsWith(`${base}/auth/callback`))
    url = new URL((await page.request.get(url, { maxRedirects: 0 })).headers().location, url).href;
  return url;
}

/** With the cookies of `page`. */
async function callServer(page, path, headers = {}) {
  const response = await page.request.get(new URL(path, origin).href, { headers, timeout: 60_000 });
  return { status: response.status(), text: await response.text() };
}

const listMarkers = (text) => [...new Set(text.match(/(public|secret)-line-\w/g))].sort();
const PUBLIC_LINES = NODES.map((node) => `public-line-${node}`);
const ALL_LINES = [...PUBLIC_LINES, ...NODES.map((node) => `secret-line-${node}`)];
const searchLines = async (page, headers, base = origin) =>
  listMarkers((await callServer(page, `${base}/api/v1/search?query=*`, headers)).text);

before(async () => {
  let inventory = `[defaults]\nsource = [{ paths = ["shop.log"] }, { paths = ["vault.log"], group = "payments" }]\n`;
  for (const node of NODES) {
    writeLogs(node);
    inventory += `[[node]]\nname = "${node}"\naddress = "${await reserveAddress()}"
log_directory = "${getPath(node)}"\nstate_directory = "${getPath(`state-${node}`)}"\n`;
  }
  writeFileSync(getPath("inventory.toml"), inventory);
  writeFileSync(getPath("rules.toml"), RULES);
  runCommand("init", "--inventory", getPath("inventory.toml"), "--dir", getPath("cluster"));
  await Promise.all(NODES.map((node) => startAgent(node)));
  runUserCommand("add", "web", "--delegate", "oidc");
  createCertificate("server");
  provider = await startProvider(createCertificate("provider"), groups);
  // The servers start while the provider is down.
  origin = await startServer("--token", TOKEN, "--oidc-audience", "grafana");
  replicaOrigin = await startServer("--oidc-session-lifetime", "1s");
  redirectUris = [`${origin}/auth/callback`, `${replicaOrigin}/auth/callback`, `${origin}/style.css`];
  provider.configure(redirectUris);
  browser = await launchBrowser();
  pages.anonymous = await createPage();
  for (const base of [origin, replicaOrigin])
    await waitUntil(async () => (await callServer(pages.anonymous, base)).status === 200);
});

after(async () => {
  await browser?.close();
  provider?.stop();
  for (const command of [...servers, ...Object.values(agents)]) await stopCommand(command);
  rmSync(directory, { recursive: true });
});

test("a long shared link opens after sign-in, with the lines of the person's groups", async () => {
  const search = new URLSearchParams({ query: `level:error and not ${"x".repeat(4_000)}`, since: "1d" });
  pages.alice = await signIn("alice", `${origin.replace("localhost", "127.0.0.1")}/?${search}`);
  assert.equal(pages.alice.url(), `${origin}/?${search}`);
  await pages.alice.locator("#person", { hasText: "alice@example.test" }).waitFor();
  for (const hasText of PUBLIC_LINES) await pages.alice.locator("#results", { hasText }).waitFor();
  assert.doesNotMatch(await pages.alice.content(), /secret-/);
  const [cookie, ...others] = await pages.alice.context().cookies(origin);
  assert.deepEqual([cookie.httpOnly, cookie.secure, cookie.sameSite, others], [true, true, "Lax", []]);
  assert.deepEqual(await searchLines(pages.alice, {}, replicaOrigin), PUBLIC_LINES);
});

test("every agent audits the person's name and groups", async () => {
  [pages.bob, pages.carol] = [await signIn("bob"), await signIn("carol")];
  for (const [account, expectedGroups, expectedLines] of [
    ["alice", "default", PUBLIC_LINES],
    ["bob", "default,payments", ALL_LINES],
    ["carol", "*", ALL_LINES],
  ]) {
    assert.deepEqual(await searchLines(pages[account]), expectedLines);
    for (const node of NODES) {
      const findRecord = () =>
        parseRecords(readFileSync(getPath(`state-${node}`, "audit/queries.ndjson"), "utf8")).find(
          (record) => record.user === `oidc:${account}`,
        );
      await waitUntil(findRecord);
      const { name, groups, via } = findRecord();
      assert.deepEqual([name, groups, via], [`${account}@example.test`, expectedGroups, "web"]);
    }
  }
});

test("no route shows a person what it has just shown to one with more groups", async () => {
  await waitUntil(async () => (await callServer(pages.carol, "/api/v1/saved")).text.includes("secret-card"));
  const window = `query.startTimeMin=${new Date(Date.now() - 3.6e6).toISOString()}&query.startTimeMax=${new Date().toISOString()}`;
  for (const path of [
    "/api/v1/search?query=*",
    "/api/v1/search?query=*&output=csv",
    "/api/v1/traces?query={level:error}",
    `/api/v1/trace?query=${PUBLIC_TRACE}`,
    "/api/v1/stats?query=*&by=card",
    "/api/v1/patterns?query=*",
    "/api/v1/graph",
    "/api/v1/values?field=card",
    "/api/v1/saved",
    "/api/v1/run?name=errors",
    "/api/services",
    "/api/dependencies",
    "/api/traces?service=shop",
    `/api/traces/${SECRET_TRACE}`,
    "/api/v3/services",
    `/api/v3/traces/${SECRET_TRACE}`,
    `/api/v3/trace-summaries?query.serviceName=shop&${window}`,
    '/loki/api/v1/query_range?query={node=~".%2B"}',
    '/loki/api/v1/query?query=sum by (service_name) (count_over_time({node=~".%2B"}[1h]))',
    '/loki/api/v1/series?match[]={node=~".%2B"}',
    "/loki/api/v1/label/service_name/values",
  ]) {
    assert.match((await callServer(pages.carol, path)).text, /secret-/, path);
    const { status, text } = await callServer(pages.alice, path);
    assert.equal(status, path.includes(SECRET_TRACE) ? 404 : 200, path);
    assert.doesNotMatch(text, /secret-/, path);
    assert.equal((await callServer(pages.anonymous, path)).status, 401, path);
  }
  assert.equal((await callServer(pages.alice, "/metrics")).status, 403);
  assert.match((await callServer(pages.carol, "/metrics")).text, /insitu_query_count/);
});

test("a live tail has only the person's lines", async () => {
  const [{ name, value }] = await pages.alice.context().cookies(origin);
  const url = `${origin.replace("https", "wss")}/loki/api/v1/tail?query={node=~".%2B"}`;
  const socket = new WebSocket(url, { headers: { Cookie: `${name}=${value}` }, rejectUnauthorized: false });
  let text = "";
  socket.on("message", (message) => (text += message));
  await waitUntil(() => PUBLIC_LINES.every((line) => text.includes(line)));
  socket.terminate();
  assert.doesNotMatch(text, /secret-/);
});

test("a person without a mapped group gets no session", async () => {
  const page = await signIn("mallory");
  assert.match(await page.textContent("body"), /mallory@example.test \(oidc:mallory\) is in no group/);
  assert.deepEqual(await page.context().cookies(origin), []);
  assert.equal((await callServer(page, "/api/v1/status")).status, 401);
});

test("the token has the server's access only if it was set, and never widens a session", async () => {
  const headers = { Authorization: `Bearer ${TOKEN}` };
  assert.deepEqual(await searchLines(pages.anonymous, headers), ALL_LINES);
  assert.deepEqual(await searchLines(pages.alice, headers), PUBLIC_LINES);
  assert.equal((await callServer(pages.anonymous, `${replicaOrigin}/api/v1/status`, headers)).status, 401);
});

test("an altered cookie, a call from another origin and another browser's callback are refused", async () => {
  const [{ name, value }] = await pages.alice.context().cookies(origin);
  const getStatus = async (page, headers) => (await callServer(page, "/api/v1/source", headers)).status;
  assert.equal(await getStatus(pages.anonymous, { Cookie: `${name}=${value}` }), 200);
  const altered = `${value[0] === "A" ? "B" : "A"}${value.slice(1)}`;
  assert.equal(await getStatus(pages.anonymous, { Cookie: `${name}=${altered}` }), 401);
  assert.equal(await getStatus(pages.alice, { Origin: replicaOrigin }), 403);
  assert.equal(await getStatus(pages.alice, { "Sec-Fetch-Site": "cross-site" }), 403);
  const url = await fetchCallbackUrl(pages.carol, origin);
  assert.equal((await callServer(pages.anonymous, url)).status, 400);
  assert.equal(await getStatus(pages.anonymous), 401);
});

test("a paused node is named as missing in a person's result", async () => {
  agents.b.child.kill("SIGSTOP");
  try {
    const { text } = await callServer(pages.alice, "/api/v1/search?query=*&stall-timeout=3s");
    const { status, coverage } = parseRecords(text).at(-1);
    const node = coverage.nodes.find(({ node }) => node === "b");
    assert.deepEqual([status, node.status, listMarkers(text)], ["partial", "missing", ["public-line-a"]]);
    assert.doesNotMatch(text, /secret-/);
  } finally {
    agents.b.child.kill("SIGCONT");
  }
  await waitUntil(async () => (await searchLines(pages.alice)).length === PUBLIC_LINES.length);
});

test("the page renews an ended session with the present groups, and keeps the query that is being typed", async () => {
  const page = await signIn("dave");
  await page.locator("#person[title*='all access groups']").waitFor();
  await page.locator("#saved", { hasText: "errors" }).waitFor();
  groups.dave = ["developers"];
  await page.context().clearCookies({ name: /insitu-session/ });
  await Promise.all([
    page.waitForResponse((response) => response.status() === 401),
    page.locator("#query").pressSequentially("level:error"),
  ]);
  await page.click(".submit");
  await page.locator("#person[title$='the access groups default']").waitFor();
  await page.locator("#results", { hasText: "public-line-a" }).waitFor();
  assert.equal(await page.inputValue("#query"), "level:error");
  assert.doesNotMatch(await page.content(), /secret-/);
  await page.goto("about:blank");
  const callback = await page.request.get(await fetchCallbackUrl(page, replicaOrigin), { maxRedirects: 0 });
  const [, Cookie] = callback.headers()["set-cookie"].match(/(__Host-insitu-session[^;]+); Max-Age=1;/);
  await waitUntil(
    async () => (await callServer(pages.anonymous, "/api/v1/source", { Cookie })).status === 401,
  );
});

/** Signs the person of `page` in to another application, and returns the headers that Grafana would forward. */
async function fetchForwardedHeaders(page, clientId) {
  const redirect_uri = `${origin}/style.css`;
  const parameters = { client_id: clientId, redirect_uri, response_type: "code", scope: "openid groups" };
  await page.goto(`${provider.issuer}/auth?${new URLSearchParams(parameters)}`);
  await page.click('button:text("Continue")');
  await page.waitForURL((url) => url.searchParams.has("code"));
  const code = new URL(page.url()).searchParams.get("code");
  const response = await page.request.post(`${provider.issuer}/token`, {
    form: { grant_type: "authorization_code", code, redirect_uri },
    headers: { Authorization: `Basic ${btoa(`${clientId}:${encodeURIComponent(CLIENT_SECRET)}`)}` },
  });
  const tokens = await response.json();
  return { Authorization: `Bearer ${tokens.access_token}`, "X-ID-Token": tokens.id_token };
}

test("a forwarded ID token counts only for a listed audience, and with its own access token", async () => {
  const alice = await fetchForwardedHeaders(pages.alice, "grafana");
  const carol = await fetchForwardedHeaders(pages.carol, "grafana");
  const getStatus = async (headers, base = origin) =>
    (await callServer(pages.anonymous, `${base}/api/services`, headers)).status;
  assert.equal(await getStatus({ ...alice, Authorization: carol.Authorization }), 502);
  assert.equal(await getStatus({ ...alice, Authorization: `Bearer ${TOKEN}` }), 403);
  assert.deepEqual(await searchLines(pages.anonymous, carol), ALL_LINES);
  assert.deepEqual(await searchLines(pages.anonymous, alice), PUBLIC_LINES);
  assert.equal(await getStatus(alice, replicaOrigin), 401);
  assert.equal(await getStatus(await fetchForwardedHeaders(pages.carol, "wiki")), 401);
  const wrongSignature = carol["X-ID-Token"].replace(/[^.]+$/, alice["X-ID-Token"].split(".")[2]);
  assert.equal(await getStatus({ ...carol, "X-ID-Token": wrongSignature }), 401);
});

test("signing out ends the session here and at the provider", async () => {
  await pages.bob.click('button:text("Sign out")');
  await pages.bob.click('button:text("Yes, sign me out")');
  await pages.bob.waitForURL(/success/);
  assert.equal((await callServer(pages.bob, "/api/v1/source")).status, 401);
  await pages.bob.goto(origin);
  await pages.bob.locator("[name=login]").waitFor();
});

test("a provider with a new key, and with the groups in its ID token, needs no restart", async () => {
  provider.configure(redirectUris, {
    conformIdTokenClaims: false,
    features: { userinfo: { enabled: false } },
  });
  // The server asks for the keys at most once in 2 s.
  await setTimeout(2_000);
  pages.erin = await signIn("erin");
  assert.deepEqual(await searchLines(pages.erin), PUBLIC_LINES);
});

test("agents refuse a revoked person, and only that one", async () => {
  runUserCommand("revoke", "oidc:erin", "--force");
  const { text } = await callServer(pages.erin, "/api/v1/search?query=*");
  assert.match(parseRecords(text).at(-1).error, /"oidc:erin" is revoked/);
  assert.deepEqual([listMarkers(text), await searchLines(pages.alice)], [[], PUBLIC_LINES]);
});

test("the server takes a renewed certificate, and keeps its own while the key does not match", async () => {
  const fetchName = async () => {
    const socket = connect({ host: "127.0.0.1", port: new URL(origin).port, rejectUnauthorized: false });
    await once(socket, "secureConnect");
    const { subject } = new X509Certificate(socket.getPeerCertificate().raw);
    socket.destroy();
    return subject;
  };
  createCertificate("renewed");
  copyFileSync(getPath("renewed.pem"), getPath("server.pem"));
  await setTimeout(2_500);
  assert.equal(await fetchName(), "CN=server");
  copyFileSync(getPath("renewed.key"), getPath("server.key"));
  await waitUntil(async () => (await fetchName()) === "CN=renewed");
});

test("a setup that cannot work is refused at the start", () => {
  runUserCommand("add", "narrow", "--groups", "default", "--delegate", "oidc");
  for (const [user, flags, expected] of [
    ["admin", [], /insitu user add NAME --delegate/],
    ["web", [], /needs --oidc-group/],
    ["narrow", ["--oidc-group", "a=payments"], /has only \["default"\]/],
    ["narrow", ["--external-url", "http://logs.example.test"], /must be an https URL/],
  ])
    assert.throws(() => runCommand(...listServerFlags(user), "--listen", "127.0.0.1:0", ...flags), expected);
});

const previousBinary = process.env.INSITU_OLD_BINARY;
if (previousBinary)
  test("an agent of 0.3.0 gives a person nothing, and is missing for its version", async () => {
    await stopCommand(agents.b);
    await startAgent("b", { INSITU_BINARY: previousBinary });
    const headers = { Authorization: `Bearer ${TOKEN}` };
    await waitUntil(async () => (await searchLines(pages.anonymous, headers)).length === ALL_LINES.length);
    const { text } = await callServer(pages.alice, "/api/v1/search?query=*");
    const node = parseRecords(text)
      .at(-1)
      .coverage.nodes.find(({ node }) => node === "b");
    assert.deepEqual(
      [node.status, node.reason, listMarkers(text)],
      ["missing", "version", ["public-line-a"]],
    );
    await stopCommand(agents.a);
    const alone = await callServer(pages.alice, "/api/v1/search?query=*");
    assert.deepEqual([parseRecords(alone.text).at(-1).type, listMarkers(alone.text)], ["error", []]);
    await startAgent("a");
    await waitUntil(async () => (await searchLines(pages.alice)).length > 0);
  });

test("a renewed credential keeps its delegation, ends all sessions and limits the next ones", async () => {
  assert.match(runUserCommand("add", "web", "--groups", "default"), /oidc:SUBJECT/);
  await waitUntil(async () => (await callServer(pages.carol, "/api/v1/source")).status === 401);
  const page = await signIn("carol");
  const { person } = JSON.parse((await callServer(page, "/api/v1/source")).text);
  assert.deepEqual(person, { user: "oidc:carol", name: "carol@example.test", groups: ["default"] });
});
