// Reads the fleet file as src/security/context.cc does. Whatever is not understood is refused, since a wrong guess
// would send one site's token to another.

import { FAILSAFE_SCHEMA, load } from "./yaml.js";

const KEYS = ["name", "api", "ca", "token", "revoked", "insecure"];
const API_PORT = 7480;
const TRUE = /^(y|Y|yes|Yes|YES|true|True|TRUE|on|On|ON)$/;
// No leading zeros, which a browser would read as octal.
const ENDPOINT = /^((?:(?:0|[1-9]\d{0,2})\.){3}(?:0|[1-9]\d{0,2}))(?::(\d+))?$/;

function refuse(reason) {
  throw new Error(`this is not a fleet file: ${reason}`);
}

function parse(text) {
  try {
    return load(text, { schema: FAILSAFE_SCHEMA });
  } catch ({ mark }) {  // its own message would quote the file, tokens included
    return refuse(mark ? `line ${mark.line + 1} is not well-formed YAML, or repeats a key` : "it must be one YAML document");
  }
}

function readSite(site) {
  if (typeof site?.name !== "string" || !site.name || !Array.isArray(site.api) || site.api.length === 0) {
    refuse("a site needs a name, and a list of addresses as api");
  }
  if (Object.keys(site).some((key) => !KEYS.includes(key))) refuse(`${site.name}: a site's keys are ${KEYS.join(", ")}`);
  const insecure = TRUE.test(site.insecure);
  const origins = site.api.map((endpoint) => {
    const [, address, port] = ENDPOINT.exec(endpoint) ?? refuse(`${site.name}: api must list IPv4 addresses, each with an optional :PORT`);
    return `${insecure ? "http" : "https"}://${address}:${port ?? API_PORT}`;
  });
  return { name: site.name, origins, token: insecure ? undefined : site.token };
}

export function readFleetFile(text) {
  const listed = parse(text)?.sites;
  if (!Array.isArray(listed) || listed.length === 0) refuse("expected a list under `sites`");
  const sites = listed.map(readSite);
  if (new Set(sites.map((site) => site.name)).size < sites.length) refuse("a site's name is given twice");
  return sites;
}
