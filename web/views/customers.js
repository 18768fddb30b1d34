// Each site searches its own customers and gives a page of them in the order of their names. Merged, the start of
// those pages is a page of the fleet.

import { feed, query } from "../feeds.js";
import { sites } from "../fleet.js";
import { number, scaled, sum } from "../format.js";
import { html } from "../html.js";
import { absence, badge, customerLink, nodeLink, note, pager, share, siteLink, table, url, withArguments } from "../parts.js";
import { nodesOf } from "./site.js";

export const PAGE = 50;

export function stateOf(customer) {
  if (customer.state !== "serving") return customer.state;
  if (customer.is_disabled) return "disabled";
  return customer.protected ? "serving" : "unprotected";
}

// These figures are its owner's, and a customer that is down may have none to ask.
export const sessionsOf = (customer) =>
  (customer.sessions > 0 || ["serving", "recovering"].includes(customer.state) ? share(customer.established, customer.sessions) : "unknown");

const isTroubled = (border) => stateOf(border) !== "serving" || border.established < border.sessions;

export const customerColumns = {
  Customer: (row) => customerLink(row.site, row.name),
  State: (row) => [badge(stateOf(row)), row.move && badge(row.move.phase)],
  "#Sessions": sessionsOf,
  "#Routes": (row) => number(row.routes),
  "#Packets/s": (row) => number(row.packets_per_s),
  "#Memory": (row) => scaled(row.memory_bytes, "B"),
  Owner: (row) => nodeLink(row.site, row.owner),
  Shadow: (row) => nodeLink(row.site, row.shadow),
  Gate: (row) => nodeLink(row.site, row.gate),
  Standby: (row) => nodeLink(row.site, row.standby),
};

function merge(answers) {
  const all = answers.flatMap(({ site, page }) => page.data.customers.map((customer) => ({ ...customer, site })))
    .sort((a, b) => (a.name > b.name) - (a.name < b.name));
  // A customer that spans sites is never split between pages.
  const rows = all.filter((row) => all.length <= PAGE || row.name <= all[PAGE - 1].name);
  const more = rows.length < all.length || answers.some(({ page }) => page.data.next);
  return { rows, next: more && rows.at(-1).name };
}

function matchingNodes(chosen, text) {
  const found = chosen.flatMap((site) => (nodesOf(site).fresh ? nodesOf(site).data.nodes : [])
    .filter((node) => node.name.toLowerCase().includes(text.toLowerCase()) || node.address === text).map((node) => ({ ...node, site })));
  return found.length > 0 && html`<section class="panel"><header><h2>Nodes: ${number(found.length)}</h2></header><div class="body">${
    table(found.slice(0, PAGE), {
      Node: (node) => nodeLink(node.site, node.name),
      Site: (node) => siteLink(node.site),
      State: (node) => badge(node.state),
      Address: (node) => html`<code>${node.address}</code>`,
    })}</div></section>`;
}

// Each page of customers comes with all of the site's borders.
const matchingBorders = (answers, text) => answers.flatMap(({ site, page }) =>
  (page.data.borders ?? []).filter((border) => border.name.includes(text.toLowerCase()) || border.address === text).map((border) => ({ ...border, site })));

export function customersView(view) {
  const { search, troubled, after, prefix, site: only } = view.arguments;
  const isNamed = (site) => (sites.some(({ name }) => name === only) ? site.name === only : site.name.toLowerCase() === only.toLowerCase());
  const chosen = sites.filter((site) => !only || isNamed(site));
  if (chosen.length === 0) return note(`There is no site ${only} among those that you have signed in to.`);
  const path = "/v1/customers" + query({ search, troubled, after, limit: PAGE, config: "false" });
  const asked = chosen.map((site) => ({ site, page: feed(site, path, { interval: 2000 }) }));
  const answers = asked.filter(({ page }) => page.fresh);
  const missing = asked.filter(({ page }) => !page.fresh);
  const { rows, next } = merge(answers);
  const borders = search && !after ? matchingBorders(answers, search).filter((border) => !troubled || isTroubled(border)) : [];
  const { Customer, ...others } = customerColumns;
  const routes = (row) => html`<a href="${url("site", row.site.name, "customer", row.name, "routes")}${query({ prefix })}">${row.name}: ${prefix}</a>`;
  const choice = (text, value) => html`<a class="${troubled === value && "current"}" href="${withArguments(view, { troubled: value, after: "" })}">${text}</a>`;
  return html`${search && matchingNodes(chosen, search)}
    <section id="customers" class="panel">
      <header><h2>Customers: ${answers.length > 0 ? number(sum(answers, ({ page }) => page.data.total)) : "unknown"}${borders.length > 0 && `; borders: ${borders.length}`}</h2>
        <nav class="tabs">${choice("All")}${choice("In trouble", "true")}</nav>
        <span class="age">${answers.length} of ${asked.length} sites, live</span></header>
      <div class="body">
        ${missing.length > 0 && note(html`Left out: ${missing.map(({ site, page }) => html`${siteLink(site)} ${badge(page.overdue ? page.error?.code ?? "unreachable" : "connecting")} `)}`)}
        ${answers.length === 0 ? absence(asked[0].page) : table([...rows, ...borders], { Customer: prefix ? routes : Customer, Site: (row) => siteLink(row.site), ...others },
          missing.length > 0 ? "No customer matches in the sites that answer." : "No customer matches.")}
        ${pager(view, next)}
      </div></section>`;
}
