// The buttons that clear, disable and enable a customer's peers and circuits.

import { ask, explainFailure } from "./dialog.js";
import { html } from "./html.js";
import { customerApi, isBorder, mayOperate } from "./parts.js";

const MOST_MESSAGE_BYTES = 240;
const CLEARS = {
  hard: "Hard: reset the session. Its routes are withdrawn until it is back.",
  soft_in: "Soft in: ask the peer for its routes again.",
  soft_out: "Soft out: send the peer our routes again.",
  prefix_limit: "Prefix limit: only let back a session that a limit has closed.",
};

// `kind` is peer or circuit. `circuit` tells apart peers that share a link-local address.
export const commandButton = (site, customer, action, kind, name, circuit) => mayOperate(site) && html`
  <button data-action="${action}" data-site="${site.name}" data-customer="${customer}" data-kind="${kind}" data-name="${name}"
    data-circuit="${circuit}">${action}</button>`;

const target = (kind, name, circuit) => ({ ...(circuit && { circuit }), [kind]: name });
const messageField = (label) => html`<label>${label}<input name="message" autocomplete="off"></label>`;

// The limit is in bytes, which `maxlength` does not count.
document.getElementById("dialog").addEventListener("input", ({ target: field }) => {
  if (field.name !== "message") return;
  const bytes = new TextEncoder().encode(field.value).length;
  field.setCustomValidity(bytes > MOST_MESSAGE_BYTES ? `This takes ${bytes} bytes, and the limit is ${MOST_MESSAGE_BYTES}.` : "");
});

// Null if it failed, which the user has been told.
const changeWithMessage = (site, path, body) => site.change(path, body).catch((error) => explainFailure(error, body.message));

export async function clear(site, { customer, name, circuit }) {
  const choices = Object.entries(CLEARS).map(([kind, text]) => html`
    <label class="choice"><input type="radio" name="kind" value="${kind}" ${kind === "hard" && "checked"}>${text}</label>`);
  const chosen = await ask(`Clear ${name} of ${customer}?`, [choices, messageField("For the router's log, with a hard clear")], "Clear");
  if (!chosen) return;
  const { kind, message } = chosen;
  const answer = await changeWithMessage(site, `${customerApi(customer)}/clear`, { ...target("peer", name, circuit), kind, ...(kind === "hard" && message && { message }) });
  if (answer?.skipped.length > 0) await ask("Not cleared", answer.skipped.map(({ peer, reason }) => html`<p>${peer}: ${reason}.</p>`));
}

export async function disable(site, { customer, kind, name, circuit }) {
  const body = html`<p>${kind === "peer" ? "Its session ends, and its routes are withdrawn," : "It carries no traffic, and its sessions end,"}
    until it is enabled. This makes a revision of the config.</p>${messageField(kind === "peer" && !isBorder(customer) ? "Why; the router is told" : "Why")}`;
  const chosen = await ask(`Disable ${kind} ${name} of ${customer}?`, body, "Disable");
  if (chosen) await changeWithMessage(site, `${customerApi(customer)}/disable`, { ...target(kind, name, circuit), message: chosen.message });
}

export async function enable(site, { customer, kind, name, circuit }) {
  if (await ask(`Enable ${kind} ${name} of ${customer}?`, html`<p>This makes a revision of the config.</p>`, "Enable")) {
    await site.change(`${customerApi(customer)}/enable`, target(kind, name, circuit));
  }
}
