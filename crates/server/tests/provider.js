// A certified OpenID provider, `oidc-provider`, with its own login pages and the accounts of the tests.

import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:https";
import { Provider } from "oidc-provider";

export const CLIENT_SECRET = "a secret with+reserved:characters";

/**
 * `groups` maps each account to its groups, and may change later. `configure` starts the provider, or replaces it with
 * one that has a new signing key.
 */
export async function startProvider(tls, groups) {
  let handleRequest = (_, response) => response.writeHead(503).end();
  const server = createServer(tls, (request, response) => handleRequest(request, response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const issuer = `https://127.0.0.1:${server.address().port}`;
  const configure = (redirectUris, settings = {}) => {
    const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
    const provider = new Provider(issuer, {
      clients: ["insitu", "grafana", "wiki"].map((client_id) => ({
        client_id,
        client_secret: CLIENT_SECRET,
        redirect_uris: redirectUris,
      })),
      jwks: { keys: [{ ...privateKey.export({ format: "jwk" }), kid: randomUUID() }] },
      cookies: { keys: ["test"] },
      claims: { email: ["email"], groups: ["groups"] },
      pkce: { required: (_, client) => client.clientId === "insitu" },
      ttl: { AccessToken: 3600, Grant: 3600, IdToken: 3600, Interaction: 3600, Session: 3600 },
      findAccount: (_, accountId) => ({
        accountId,
        claims: () => ({ sub: accountId, email: `${accountId}@example.test`, groups: groups[accountId] }),
      }),
      ...settings,
    });
    // Its pages import a font from the internet.
    provider.use(async (context, next) => {
      await next();
      context.set("Content-Security-Policy", "default-src 'self' 'unsafe-inline'");
    });
    handleRequest = provider.callback();
  };
  const stop = () => {
    server.close();
    server.closeAllConnections();
  };
  return { issuer, configure, stop };
}

/** Fills in the provider's pages, which `page` shows. */
export async function logIn(page, account) {
  await page.fill("[name=login]", account);
  await page.fill("[name=password]", "any");
  await page.click('button:text("Sign-in")');
  await page.click('button:text("Continue")');
  await page.waitForURL((url) => !/^\/(interaction|auth\/[\w-]{20,})/.test(url.pathname));
}
