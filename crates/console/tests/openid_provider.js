// npm's oidc-provider on loopback, with settings that a test can change at /settings.
// Arguments: the TLS certificate, its key, and the client secret. It prints its issuer.

import { createPrivateKey, generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { json, text } from "node:stream/consumers";
import Provider from "oidc-provider";

const [certificatePath, keyPath, clientSecret] = process.argv.slice(2);
const DEFAULT_SETTINGS = {
  /** By subject: {name, groups, is_disabled}. */
  people: {},
  clock_offset_s: 0,
  has_groups_in_id_token: false,
  refreshes_id_token: true,
  has_single_use_tokens: false,
  issues_refresh_tokens: true,
  token_endpoint_status: 0,
  client_secret: clientSecret,
};
const settings = { ...DEFAULT_SETTINGS, redirect_uris: [] };
const log = { secrets: [], refresh_count: 0, code_count: 0 };
const records = new Map();

const getRealTime = Date.now;
Date.now = () => getRealTime() + settings.clock_offset_s * 1000;

/** Outlives a provider, so that grants survive a change of settings. */
class Adapter {
  constructor(kind) {
    this.kind = kind;
  }
  async upsert(id, payload) {
    records.set(`${this.kind} ${id}`, payload);
    if (["AuthorizationCode", "AccessToken", "RefreshToken"].includes(this.kind)) log.secrets.push(id);
  }
  async find(id) {
    return records.get(`${this.kind} ${id}`);
  }
  async findByUid(uid) {
    return [...records.values()].find((record) => record.kind === this.kind && record.uid === uid);
  }
  async consume(id) {
    records.get(`${this.kind} ${id}`).consumed = Math.floor(Date.now() / 1000);
  }
  async destroy(id) {
    records.delete(`${this.kind} ${id}`);
  }
  async revokeByGrantId(grantId) {
    for (const [key, record] of records) if (record.grantId === grantId) records.delete(key);
  }
}

/** Node 20 can deadlock when it exports the key object of `generateKeyPairSync`, so the key passes through PEM. */
function generateKey() {
  const { privateKey } = generateKeyPairSync("rsa", {
    modulusLength: 2048,
    publicKeyEncoding: { type: "spki", format: "pem" },
    privateKeyEncoding: { type: "pkcs8", format: "pem" },
  });
  return { ...createPrivateKey(privateKey).export({ format: "jwk" }), kid: randomUUID() };
}
let signingKey = generateKey();

function createProvider() {
  const provider = new Provider(issuer, {
    adapter: Adapter,
    jwks: { keys: [signingKey] },
    cookies: { keys: ["cookie key"] },
    clients: [
      {
        client_id: "quayvox",
        client_secret: settings.client_secret,
        redirect_uris: settings.redirect_uris,
        grant_types: ["authorization_code", "refresh_token"],
      },
    ],
    claims: { openid: ["sub"], profile: ["preferred_username", "groups"] },
    conformIdTokenClaims: !settings.has_groups_in_id_token,
    features: { devInteractions: { enabled: false } },
    pkce: { required: () => true },
    ttl: {
      AccessToken: 600,
      IdToken: 600,
      Grant: 864_000,
      Interaction: 86_400,
      RefreshToken: 864_000,
      Session: 86_400,
    },
    issueRefreshToken: () => settings.issues_refresh_tokens,
    expiresWithSession: () => false,
    rotateRefreshToken: () => settings.has_single_use_tokens,
    renderError: (context, error) => (context.body = error),
    findAccount(_, sub) {
      const person = settings.people[sub];
      if (!person || person.is_disabled) return undefined;
      return {
        accountId: sub,
        claims: () => ({ sub, preferred_username: person.name, groups: person.groups }),
      };
    },
  });
  provider.use(async (context, next) => {
    await next();
    if (context.oidc?.params?.grant_type === "refresh_token" && !settings.refreshes_id_token)
      delete context.body.id_token;
  });
  const countGrant = ({ oidc }) =>
    log[oidc.params.grant_type === "refresh_token" ? "refresh_count" : "code_count"]++;
  return provider.on("grant.success", countGrant).on("grant.error", countGrant);
}

async function handleInteraction(request, response) {
  if (request.method === "GET") {
    response.setHeader("content-type", "text/html");
    return response.end(
      `<form method="post"><input name="subject" aria-label="Subject"><button>Continue</button></form>`,
    );
  }
  const accountId = new URLSearchParams(await text(request)).get("subject");
  if (!accountId) return provider.interactionFinished(request, response, { error: "access_denied" });
  const grant = new provider.Grant({ accountId, clientId: "quayvox" });
  grant.addOIDCScope((await provider.interactionDetails(request, response)).params.scope);
  const result = { login: { accountId }, consent: { grantId: await grant.save() } };
  return provider.interactionFinished(request, response, result);
}

async function handleRequest(request, response) {
  if (request.url === "/settings") {
    const { rotates_key, resets, ...changes } = await json(request);
    if (rotates_key) signingKey = generateKey();
    Object.assign(settings, resets && DEFAULT_SETTINGS, changes);
    provider = createProvider();
    return response.end("{}");
  }
  if (request.url === "/log") return response.end(JSON.stringify(log));
  if (request.url.startsWith("/interaction/")) return handleInteraction(request, response);
  if (request.url === "/token" && settings.token_endpoint_status)
    return response.writeHead(settings.token_endpoint_status).end('{"error":"invalid_grant"}');
  return provider.callback()(request, response);
}

const server = createServer(
  { cert: readFileSync(certificatePath), key: readFileSync(keyPath) },
  handleRequest,
);
await once(server.listen(0, "127.0.0.1"), "listening");
const issuer = `https://127.0.0.1:${server.address().port}`;
let provider;
console.log(`issuer ${issuer}`);
