// What has happened in a site: its incidents, and all its events.

import { feed, query } from "../feeds.js";
import { ago, duration, number, time, words } from "../format.js";
import { html } from "../html.js";
import { badge, crumbs, customerApi, eventTable, isBorder, note, panel, table, url, withArguments } from "../parts.js";

const EVENTS_ON_PAGE = 50;
const CUSTOMERS_ON_PAGE = 50;
const CUSTOMERS_IN_BRIEF = 8;
const RECENT_S = 3600;
const EFFECTS = {
  is_down: "yet to recover",
  lost_sessions: "lost sessions",
  was_down: "had no sandbox or gate for a time",
  failed_over: "failed over with no session lost",
  lost_protection: "only lost a spare",
};

const incidentsOf = (site) => feed(site, "/v1/incidents", { interval: 2000 });

function toll(incident) {
  const customers = incident.customers.filter((each) => !isBorder(each.customer));
  const borders = incident.customers.map((each) => each.customer).filter(isBorder).sort();
  const counts = Object.entries(EFFECTS).map(([effect, text]) => [customers.filter((each) => each.effect === effect).length, text]);
  const effects = counts.filter(([count]) => count > 0).map(([count, text]) => `${number(count)} ${text}`).join("; ");
  return `Customers affected: ${number(customers.length)}${effects && ` (${effects})`}.${
    borders.length > 0 ? ` Borders affected: ${borders.join(" and ")}.` : ""}`;
}

const headline = (incident) => html`<p><b>${incident.causes.join("; ")}</b>, at ${time(incident.unix_ms)} (${ago(incident.age_s)}). ${toll(incident)}</p>`;

const victimTable = (site, customers) => table(customers, {
  Customer: ({ customer }) => html`<a href="${url("site", site.name, "customer", customer, "history")}">${customer}</a>`,
  Effect: ({ effect }) => badge(effect),
  "#Outage": (each) => each.outage_s !== undefined && duration(each.outage_s),
  "#Sessions lost": (each) => number(each.sessions_lost),
});

// For the site's own page. The worst hit come first.
export function latestIncident(site) {
  const source = incidentsOf(site);
  const [incident] = source.data?.incidents ?? [];
  return incident?.age_s < RECENT_S && html`<div id="incident">${panel("What just happened", source, () => [
    headline(incident),
    victimTable(site, incident.customers.slice(0, CUSTOMERS_IN_BRIEF)),
    html`<nav class="pager"><a href="${url("site", site.name, "incidents")}">All who were affected, and earlier incidents →</a></nav>`,
  ])}</div>`;
}

export function incidentsView(view, site) {
  const source = incidentsOf(site);
  const { customer = "" } = view.arguments;
  const shown = Number(view.arguments.shown) || CUSTOMERS_ON_PAGE;
  const listed = (incident) => {
    const matching = incident.customers.filter((each) => each.customer.toLowerCase().includes(customer.toLowerCase()));
    return [headline(incident), victimTable(site, matching.slice(0, shown)), matching.length > shown && html`
      <nav class="pager"><a href="${withArguments(view, { shown: matching.length })}">Show all ${number(matching.length)}</a></nav>`];
  };
  return html`${crumbs(site, "incidents")}
    <form class="filters" data-url="${url(...view.path)}">
      <input name="customer" value="${customer}" aria-label="Customer" placeholder="Part of a customer's name"><button>Filter</button></form>
    ${panel("Incidents", source, ({ incidents }) => (incidents.length > 0 ? incidents.map(listed) : note("No fault that a customer felt is on record.")))}`;
}

// The filters take whole names, so an empty list may be due to one that is mistyped.
function whyNoEvents(site, { customer, node, kind }) {
  const isUnknown = (path) => feed(site, path, { interval: 5000 }).error?.code === "not_found";
  const unknown = (what, name) => `No event names ${name}, and there is no such ${what}. Give the whole name, with its capitals.`;
  if (customer && isUnknown(`${customerApi(customer)}?config=false`)) return unknown("customer", customer);
  if (node && isUnknown(`/v1/nodes/${encodeURIComponent(node)}`)) return unknown("node", node);
  const latest = kind && feed(site, "/v1/events" + query({ customer, node }), { interval: 5000 }).data?.events;
  if (!latest?.length) return undefined;
  return `There are no such events. The latest are of these kinds: ${[...new Set(latest.map((event) => words(event.kind)))].sort().join(", ")}.`;
}

// `filters` are as GET /v1/events takes them.
export function eventPages(title, view, site, filters) {
  const skip = Number(view.arguments.skip) || 0;
  const source = feed(site, "/v1/events" + query({ ...filters, skip, limit: EVENTS_ON_PAGE }), { interval: 2000 });
  return panel(title, source, (data) => [eventTable(site, data.events, data.events.length === 0 ? whyNoEvents(site, filters) : undefined), html`<nav class="pager">
    ${skip > 0 && html`<a href="${withArguments(view, { skip: "" })}">The latest</a>`}
    ${data.earlier > 0 && html`<a rel="next" href="${withArguments(view, { skip: skip + EVENTS_ON_PAGE })}">${number(data.earlier)} earlier →</a>`}</nav>`]);
}

export function eventsView(view, site) {
  const { customer, node, kind } = view.arguments;
  return html`${crumbs(site, "events")}
    <form class="filters" data-url="${url(...view.path)}">
      <input name="customer" value="${customer}" aria-label="Customer" placeholder="Customer">
      <input name="node" value="${node}" aria-label="Node" placeholder="Node">
      <input name="kind" value="${kind && words(kind)}" aria-label="Kinds" placeholder="bgp down, promoted"><button>Filter</button></form>
    ${eventPages("Events", view, site, { customer, node, kind: kind?.toLowerCase() })}`;
}
