// A drain's progress, and the buttons that start and end one.

import { ask } from "./dialog.js";
import { number } from "./format.js";
import { html } from "./html.js";
import { badge, customerLink, mayOperate, nodeLink, untestedList } from "./parts.js";

// One that has lost sessions is over, but its node is not safe to switch off.
export const drainState = (drain) => (drain.state === "done" && drain.lost_sessions ? "lost_sessions" : drain.state);

const blockers = (site, drain) => html`<ul>${
  drain.blocked.map(({ customer, reason }) => html`<li>${customerLink(site, customer)}: ${reason}</li>`)}${
  drain.more_blocked && html`<li>and ${number(drain.more_blocked)} more</li>`}</ul>`;

const lostSessions = (site, drain) => html`<ul>${drain.lost_sessions.map((lost) => html`
  <li>${customerLink(site, lost.customer)} had ${lost.before} sessions before the drain, and has ${lost.now}</li>`)}</ul>`;

function verdict(drain) {
  if (drain.state === "done" && drain.lost_sessions) return "Drained, but customers have lost sessions";
  if (drain.state === "done") return drain.untested ? "Drained, but not every switch is known to have followed" : "Safe to switch off";
  if (drain.remaining === 0 && drain.lost_sessions) return "Waiting for sessions to return";
  return `${number(drain.remaining)} of ${number(drain.total)} left`;
}

export const drainProgress = (site, drain) => html`<div class="drain">
  <b>${nodeLink(site, drain.node)}</b>${badge(drainState(drain))}
  <progress max="${drain.total || 1}" value="${drain.state === "done" ? drain.total || 1 : drain.total - drain.remaining}"></progress>
  <span>${verdict(drain)}</span>
  ${drain.blocked.length > 0 && blockers(site, drain)}
  ${drain.lost_sessions && lostSessions(site, drain)}${untestedList(site, drain)}</div>`;

export function drainButton(site, node) {
  if (node.role === "controller" || !mayOperate(site)) return "";
  const button = (action, text) => html`<button data-action="${action}" data-site="${site.name}" data-node="${node.name}"
    data-role="${node.role}" data-state="${node.state}">${text}</button>`;
  if (node.drain) return button("undrain", "Undrain");
  const isEmpty = node.role === "host" && node.state === "up" && node.owners + node.shadows === 0;
  return [button("drain", "Drain"), isEmpty && button("refill", "Refill")];
}

export async function drain(site, { node }) {
  const { drains: [plan], short } = await site.dryRun("/v1/drain", { nodes: [node] });
  const { borders = [] } = await site.get(`/v1/nodes/${encodeURIComponent(node)}`);
  const body = html`<p>${[`${number(Math.max(plan.total - borders.length, 0))} customers`, ...borders].join(" and ")} have a part on it, and will move with their sessions up.</p>
    ${plan.moved_aside && html`<p>Room is short, so ${number(plan.moved_aside)} copies on other hosts will move to make it.</p>`}
    ${short.length > 0 && html`<p>${badge("unprotected")} While it is out, customers are not safe from one more failure:</p>
      <ul>${short.map(({ message }) => html`<li>${message}</li>`)}</ul>`}
    ${plan.blocked.length > 0 && html`<p>${badge("blocked")} As things stand it could not finish:</p>${blockers(site, plan)}`}`;
  if (await ask(`Drain ${node} of ${site.name}?`, body, "Drain")) await site.change("/v1/drain", { nodes: [node] });
}

export async function undrain(site, { node, role, state }) {
  const body = html`<p>It will take customers again, so it must not be switched off afterwards.</p>
    ${role === "host" && state === "up" && html`<label class="choice"><input type="checkbox" name="refill" checked>Refill it. Otherwise it stays empty until a customer needs a place.</label>`}`;
  const chosen = await ask(`Undrain ${node} of ${site.name}?`, body, "Undrain");
  if (chosen) await site.change("/v1/undrain", { nodes: [node] });
  if (!chosen?.refill) return;
  await site.change("/v1/refill", { nodes: [node] }).catch((error) =>
    ask(`${node} is undrained`, html`<p>It will take customers again. The refill ${error.code === "outcome_unknown" ? "may have" : "has"} failed: ${error.message}</p>`));
}

export async function refill(site, { node }) {
  const body = html`<p>It will be given its share of owners and shadows, which move with their sessions up.</p>`;
  if (await ask(`Refill ${node} of ${site.name}?`, body, "Refill")) await site.change("/v1/refill", { nodes: [node] });
}
