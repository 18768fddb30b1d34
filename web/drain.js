// A drain's progress, and the buttons that start and end one.

import { number } from "./format.js";
import { html, show } from "./html.js";
import { badge, customerLink, mayOperate, nodeLink } from "./parts.js";

const blockers = (site, drain) => html`<ul>${
  drain.blocked.map(({ customer, reason }) => html`<li>${customerLink(site, customer)}: ${reason}</li>`)}</ul>`;

const lostSessions = (site, drain) => html`<ul>${drain.lost_sessions.map((lost) => html`
  <li>${customerLink(site, lost.customer)} had ${lost.before} sessions before the drain, and has ${lost.now}</li>`)}</ul>`;

function verdict(drain) {
  if (drain.state === "done") return drain.lost_sessions ? "Drained, but customers have lost sessions" : "Safe to switch off";
  if (drain.remaining === 0 && drain.lost_sessions) return "Waiting for sessions to return";
  return `${number(drain.remaining)} of ${number(drain.total)} customers left`;
}

export const drainProgress = (site, drain) => html`<div class="drain">
  <b>${nodeLink(site, drain.node)}</b>${badge(drain.state)}
  <progress max="${drain.total || 1}" value="${drain.state === "done" ? drain.total || 1 : drain.total - drain.remaining}"></progress>
  <span>${verdict(drain)}</span>
  ${drain.blocked.length > 0 && blockers(site, drain)}
  ${drain.lost_sessions && lostSessions(site, drain)}</div>`;

export function drainButton(site, node) {
  if (node.role === "controller" || !mayOperate(site)) return "";
  return html`<button data-action="${node.drain ? "undrain" : "drain"}" data-site="${site.name}" data-node="${node.name}">${
    node.drain ? "Undrain" : "Drain"}</button>`;
}

// Whether the user agreed. Without `verb` there is nothing to agree to.
function ask(title, body, verb) {
  const dialog = document.getElementById("dialog");
  show(dialog, html`<form method="dialog"><h2>${title}</h2>${body}
    <footer><button value="">${verb ? "Cancel" : "Close"}</button>${verb && html`<button class="primary" value="yes">${verb}</button>`}</footer></form>`);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => { dialog.onclose = () => resolve(dialog.returnValue === "yes"); });
}

async function drain(site, node) {
  const [plan] = (await site.post("/v1/drain?dry_run=true", { nodes: [node] })).drains;
  const body = html`<p>${number(plan.total)} customers have a part on it, and will move with their sessions up.</p>
    ${plan.moved_aside && html`<p>Room is short, so ${number(plan.moved_aside)} copies on other hosts will move to make it.</p>`}
    ${plan.blocked.length > 0 && html`<p>${badge("blocked")} As things stand it could not finish:</p>${blockers(site, plan)}`}`;
  if (await ask(`Drain ${node} of ${site.name}?`, body, "Drain")) await site.change("/v1/drain", { nodes: [node] });
}

async function undrain(site, node) {
  const body = html`<p>It will take customers again, so it must not be switched off afterwards.</p>`;
  if (await ask(`Undrain ${node} of ${site.name}?`, body, "Undrain")) await site.change("/v1/undrain", { nodes: [node] });
}

export const operate = (action, site, node) => ({ drain, undrain })[action](site, node)
  .catch((error) => ask(error.code === "outcome_unknown" ? "Outcome unknown" : "Refused", html`<p>${error.message}</p>`));
