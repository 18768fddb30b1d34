import { drainButton, drainProgress, drainState } from "../drain.js";
import { feed, query } from "../feeds.js";
import { byName, number, scaled, sum } from "../format.js";
import { html } from "../html.js";
import { absence, age, badge, customerLink, eventTable, figures, moveTable, nodeLink, note, panel, share, statusOf,
         toneOf, untestedList, url, verdictOf } from "../parts.js";
import { plot } from "../plot.js";
import { latestIncident } from "./events.js";
import { latestPatch } from "./patches.js";

const BRISKLY = { interval: 400 };
const MOVES_SHOWN = 4;
const EVENTS_SHOWN = 10;
const MOST_SQUARES = 160;

const forwarded = ({ nodes }) => sum(nodes, (node) => (node.role === "io" ? node.packets_per_s : 0));
export const nodesOf = (site) => feed(site, "/v1/nodes", { sample: forwarded });

export const problemList = (site, problems) => problems.length > 0 && html`<ul class="problems">${problems.map((problem) => html`
  <li>${badge(problem.kind)} ${problem.message}
    ${problem.customers.slice(0, 5).map((name) => html` ${customerLink(site, name)}`)}
    ${problem.count > 5 && html` <a href="#/customers${query({ site: site.name, troubled: true })}">and more</a>`}
    ${problem.command && html` <code>${site ? problem.command.replace("perch ", `perch --site ${site.name} `) : problem.command}</code>`}</li>`)}</ul>`;

export const patchNote = ({ patch }) => patch && note(patch.is_silent
  ? `The patch by ${patch.by} (${patch.note}) has stopped, and still has its claim on the site.`
  : html`${badge("patching")} by ${patch.by} (${patch.note})`);

const counts = (status) => status.customers && figures({
  "Customers served": share(status.customers.ready, status.customers.desired),
  Protected: share(status.customers.protected, status.customers.desired),
  "Config in effect": share(status.customers.in_effect, status.customers.desired),
  ...(status.borders && { Borders: share(status.borders.ready, status.borders.desired) }),
  ...(status.border_pairs?.needed > status.border_pairs?.configured
      && { "Pairs of borders needed": share(status.border_pairs.configured, status.border_pairs.needed) }),
  Hosts: share(status.hosts.ready, status.hosts.desired),
  "I/O nodes": share(status.io_nodes.ready, status.io_nodes.desired),
  Switches: share(status.switches.ready, status.switches.desired),
  Controllers: share(status.controllers.ready, status.controllers.desired),
  Routes: scaled(status.routes),
});

function health(site) {
  const status = statusOf(site);
  return html`<section id="health" class="panel edge ${toneOf(verdictOf(site))} ${status.data && !status.fresh && "stale"}">
    <header><h1>${site.name}</h1>${badge(verdictOf(site))}
      ${status.data?.leader && html`<small>led by ${status.data.leader}, at revision ${status.data.revision}</small>`}${age(status)}</header>
    <div class="body">${status.data ? [counts(status.data), patchNote(status.data), status.data.lacks && note(`The site lacks ${status.data.lacks}.`), problemList(site, status.data.problems),
      untestedList(site, status.data)] : absence(status)}</div>
  </section>`;
}

function activity(site, moves) {
  const drains = feed(site, "/v1/drains", BRISKLY);
  const unseen = moves.queued + Math.max(moves.in_progress.length - MOVES_SHOWN, 0);
  return html`${drains.fresh && drains.data.drains.map((drain) => drainProgress(site, drain))}${moveTable(site, moves.in_progress.slice(0, MOVES_SHOWN))}
    ${note(`${unseen > 0 ? `${number(unseen)} more to come. ` : ""}${number(moves.moves)} moves so far, ${number(moves.moves_failed)} failed, ${scaled(moves.bytes_copied, "B")} copied.`)}`;
}

const squares = (kind, count, each) => Array(Math.ceil(count / each)).fill(html`<i class="${kind}"></i>`);

function tile(site, node, each) {
  const state = node.state === "up" && node.drain ? drainState(node.drain).replace("done", "drained") : node.state;
  const isHost = node.role === "host";
  return html`<article id="node-${node.name}" class="tile ${toneOf(state)}">
    <header><b>${nodeLink(site, node.name)}</b><small>${node.rack}</small>${badge(state)}</header>
    <div class="squares" aria-hidden="true">${squares("owner", node.owners, each)}${squares("shadow", node.shadows, each)}${squares("gate", node.gates, each)}</div>
    <p>${isHost ? `${number(node.owners)} owners · ${number(node.shadows)} shadows` : `${number(node.gates)} gates · ${number(node.standbys)} standbys`}${
      node.borders?.map((name) => ` · ${name}`)}</p>
    <footer><small>${node.state === "up" ? scaled(node.packets_per_s, "pps") : "traffic unknown"}${isHost && ` · ${Math.round(100 * node.memory_planned_bytes / node.memory_bytes)}% full`}</small>
      ${drainButton(site, node)}</footer>
  </article>`;
}

function tiles(site, nodes, role, kinds) {
  const chosen = nodes.filter((node) => node.role === role).sort(byName);
  const each = Math.ceil(Math.max(1, ...chosen.map((node) => node.owners + node.shadows + node.gates)) / MOST_SQUARES);
  return html`<div class="tiles">${chosen.map((node) => tile(site, node, each))}</div>
    <p class="note legend">${kinds.map((kind) => html`<i class="${kind}"></i>${each === 1 ? kind : `${each} ${kind}s`}`)}</p>`;
}

const controllers = (nodes) => html`<ul class="plain-list">${nodes.filter((node) => node.role === "controller").map((node) => html`
  <li><b>${node.name}</b><code>${node.address}</code><small>${node.leader && "leader"}</small>${badge(node.state === "up" && !node.voting ? "not_voting" : node.state)}</li>`)}</ul>`;

export function siteView(site) {
  const nodes = nodesOf(site);
  return html`${health(site)}${latestIncident(site)}${latestPatch(site)}
    <div class="columns">
      ${panel("Drains and moves", feed(site, "/v1/moves", BRISKLY), (moves) => activity(site, moves))}
      ${panel("Traffic", nodes, () => plot("pps", { Forwarded: nodes.samples }))}
    </div>
    ${panel("Hosts", nodes, (data) => tiles(site, data.nodes, "host", ["owner", "shadow"]))}
    <div class="columns">
      ${panel("I/O nodes", nodes, (data) => tiles(site, data.nodes, "io", ["gate"]))}
      ${panel("Controllers", nodes, (data) => controllers(data.nodes))}
    </div>
    ${panel("Events", feed(site, `/v1/events?limit=${EVENTS_SHOWN}`, { interval: 2000 }), (data) => [eventTable(site, data.events), html`
      <nav class="pager"><a href="${url("site", site.name, "patches")}">Patches</a><a href="${url("site", site.name, "incidents")}">Incidents</a><a href="${url("site", site.name, "events")}">All events →</a></nav>`])}`;
}
