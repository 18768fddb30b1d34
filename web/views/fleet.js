import { drainProgress } from "../drain.js";
import { feed } from "../feeds.js";
import { sites } from "../fleet.js";
import { number, scaled, sum } from "../format.js";
import { html } from "../html.js";
import { absence, age, badge, figures, note, share, siteLink, statusOf, toneOf, verdictOf } from "../parts.js";
import { patchNote, problemList } from "./site.js";

const WORST_FIRST = ["bad", "warning", "plain", "good"];

// To a script, a certificate that the browser does not trust looks like silence.
const trustHint = (site) => note(html`If it is up, the browser may not trust its certificate yet: <a href="${site.origin}" target="_blank" rel="noreferrer">open it</a>.`);

function summary(site, status) {
  if (!status.customers) return problemList(site, status.problems);
  const drains = feed(site, "/v1/drains");
  return html`${figures({
    Customers: share(status.customers.ready, status.customers.desired),
    Protected: share(status.customers.protected, status.customers.desired),
    Hosts: share(status.hosts.ready, status.hosts.desired),
    Routes: scaled(status.routes),
    Moving: number(status.moving),
  })}${patchNote(status)}${problemList(site, status.problems.slice(0, 3))}
  ${status.problems.length > 3 && note(`and ${status.problems.length - 3} more`)}
  ${drains.fresh && drains.data.drains.map((drain) => drainProgress(site, drain))}`;
}

function card(site) {
  const status = statusOf(site);
  const verdict = verdictOf(site);
  return html`<section id="site-${site.name}" class="panel edge ${toneOf(verdict)} ${status.data && !status.fresh && "stale"}">
    <header><h2>${siteLink(site)}</h2>${badge(verdict)}${age(status)}</header>
    <div class="body">${status.data ? summary(site, status.data) : [absence(status), verdict === "unreachable" && trustHint(site)]}</div>
  </section>`;
}

function overlap(...prefixes) {
  const length = Math.min(...prefixes.map((prefix) => prefix.split("/")[1]));
  const [a, b] = prefixes.map((prefix) => prefix.split(/[./]/, 4).reduce((number, octet) => number * 256 + Number(octet), 0));
  return Math.floor(a / 2 ** (32 - length)) === Math.floor(b / 2 ** (32 - length));
}

// Of the sites' own numbers. `perch check` compares their customers too.
function collisions() {
  const numbered = sites.map((site) => ({ name: site.name, ...statusOf(site).data?.numbering })).filter((site) => site.sandbox_addresses);
  return numbered.flatMap((a, index) => numbered.slice(index + 1).flatMap((b) => [
    a.number === b.number && `${a.name} and ${b.name} both have the number ${a.number}`,
    overlap(a.sandbox_addresses, b.sandbox_addresses) && `the sandbox_addresses of ${a.name} and ${b.name} overlap`,
  ])).filter(Boolean).map((message) => ({ kind: "collision", message, customers: [], command: "perch check" }));
}

export function fleetView() {
  const rank = (site) => WORST_FIRST.indexOf(toneOf(verdictOf(site)));
  const sorted = [...sites].sort((a, b) => rank(a) - rank(b));
  const known = sites.map(statusOf).filter((status) => status.fresh && status.data.customers).map((status) => status.data);
  const total = (group, key = "ready") => share(sum(known, (status) => status[group][key]), sum(known, (status) => status[group].desired));
  const healthy = sites.filter((site) => verdictOf(site) === "healthy").length;
  return html`<section class="panel edge ${toneOf(collisions().length > 0 ? "collision" : verdictOf(sorted[0]))}">
    <header><h1>${healthy === sites.length ? `All ${healthy} sites are healthy` : `${healthy} of ${sites.length} sites are known to be healthy`}</h1>
      ${known.length < sites.length && html`<span class="age">These figures leave out ${sites.length - known.length} of the sites</span>`}</header>
    <div class="body">${figures({
      "Customers served": total("customers"),
      Protected: total("customers", "protected"),
      Hosts: total("hosts"),
      "I/O nodes": total("io_nodes"),
      Routes: scaled(sum(known, (status) => status.routes)),
      Moving: number(sum(known, (status) => status.moving)),
    })}${problemList(null, collisions())}</div></section>
    <div class="cards">${sorted.map(card)}</div>`;
}
