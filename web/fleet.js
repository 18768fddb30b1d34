// The sites that the user has signed in to. The browser asks each one itself, so no site depends on another.

import { readFleetFile } from "./fleet_file.js";

const PATIENCE_MS = 2500;
const HEAD_START_MS = 150;
const RETRY_PAUSE_MS = 1000;
const CHANGE_PATIENCE_MS = 15000;
const NO_ANSWER = { error: { code: "outcome_unknown", message: "there was no answer; look whether it was done before you try again" } };

export class ApiError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

class Site {
  #choice = null;

  constructor({ name, origins, token }) {
    Object.assign(this, { name, origins, token });
    this.origin = origins.includes(location.origin) ? location.origin : origins[0];
  }

  async #send(origin, path, patience, options = {}) {
    const headers = { Authorization: `Bearer ${this.token}` };
    const response = await fetch(origin + path, { ...options, headers, signal: AbortSignal.timeout(patience) });
    return response.json();
  }

  // Asks the controllers, each a little after the one before, and settles on the first that has a leader. Failing
  // that, on one that answered at all: it can say that there is none.
  async #choose() {
    let chosen = false;
    let leaderless = null;
    const ask = async (origin, turn) => {
      await new Promise((resolve) => setTimeout(resolve, turn * HEAD_START_MS));
      if (!chosen && (await this.#send(origin, "/v1/whoami", PATIENCE_MS)).error?.code === "refused") {
        leaderless = origin;
        throw new Error("no leader");
      }
      return origin;
    };
    const origin = await Promise.any([...new Set([this.origin, ...this.origins])].map(ask)).catch(() => leaderless);
    chosen = true;
    this.origin = origin ?? this.origin;
    return origin;
  }

  // A customer's token may not ask which other controllers there are.
  get #silence() {
    const message = this.origins.length > 1 ? "no controller answers"
      : `the controller at ${new URL(this.origin).host} does not answer; if the site has others, sign in at one of them`;
    return { error: { code: "unreachable", message } };
  }

  // All requests share one choice of controller, which stands until it fails one of them.
  async get(path, tries = 2) {
    // The browser would send nothing, which looks like silence.
    if (/[^ -~]/.test(this.token)) throw new ApiError("unauthenticated", "that token has a character that no token has; copy it again");
    const choice = this.#choice ??= this.#choose();
    const origin = await choice;
    const answer = origin && await this.#send(origin, path, PATIENCE_MS).catch(() => null);
    if (answer?.error?.code === "rate_limited" && tries > 1) {
      await new Promise((resolve) => setTimeout(resolve, RETRY_PAUSE_MS));
      return this.get(path, tries - 1);
    }
    const failed = !answer || answer.error?.code === "refused" || answer.verdict === "no_leader";
    if (failed && this.#choice === choice) this.#choice = null;
    if (failed && origin && tries > 1) return this.get(path, tries - 1);
    return checked(answer ?? this.#silence);
  }

  // Every try shows the same ticket, so the change is made once, and one that arrives late undoes no later one.
  async change(path, body) {
    const target = `${path}?ticket=${(await this.get("/v1/ticket")).ticket}`;
    const giveUpAt = performance.now() + CHANGE_PATIENCE_MS;
    for (let doubt = null; ;) {
      try {
        return await this.#post(target, body, NO_ANSWER);
      } catch (error) {
        if (error.code === "outcome_unknown") doubt = error;
        if (!["outcome_unknown", "refused"].includes(error.code) || performance.now() > giveUpAt) throw doubt ?? error;
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_PAUSE_MS));
      await this.#choose();
    }
  }

  async dryRun(path, body) {
    await this.get("/v1/whoami");  // finds a controller that answers
    return this.#post(`${path}?dry_run=true`, body, this.#silence);
  }

  async #post(path, body, lost) {
    const options = { method: "POST", body: JSON.stringify(body) };
    return checked(await this.#send(this.origin, path, CHANGE_PATIENCE_MS, options).catch(() => lost));
  }
}

function checked(answer) {
  if (answer.error) throw new ApiError(answer.error.code, answer.error.message);
  return answer;
}

// Tokens stay in this tab, and end with it.
export const sites = JSON.parse(sessionStorage.sites ?? "[]").map((site) => new Site(site));

function remember(list) {
  sessionStorage.sites = JSON.stringify(list);
  location.reload();
}

export const signOut = () => remember([]);

export async function signInWithToken(token) {
  const site = new Site({ origins: [location.origin], token });
  const { role } = await site.get("/v1/whoami");
  site.name = (role !== "customer" && (await site.get("/v1/status")).site) || location.hostname;
  // An insecure site lets only a controller's own page read it.
  if (role !== "customer" && location.protocol === "https:") {
    const controllers = (await site.get("/v1/nodes")).nodes.filter((node) => node.role === "controller");
    site.origins.push(...controllers.map(({ address }) => `https://${address}:${location.port}`));
  }
  remember([site]);
}

export const signInWithFleetFile = (text) => remember(readFleetFile(text));
