// Chooses the view by the URL, and takes clicks and forms to where they belong.

import { explainFailure } from "./dialog.js";
import { drain, refill, undrain } from "./drain.js";
import { keepDrawing, query } from "./feeds.js";
import { signInWithFleetFile, signInWithToken, signOut, sites } from "./fleet.js";
import { html, show } from "./html.js";
import { absence, badge, note, url, userOf, verdictOf } from "./parts.js";
import { clear, disable, enable } from "./session_commands.js";
import { customerView } from "./views/customer.js";
import { customersView } from "./views/customers.js";
import { eventsView, incidentsView } from "./views/events.js";
import { fleetView } from "./views/fleet.js";
import { nodeView } from "./views/node.js";
import { patchesView } from "./views/patches.js";
import { siteView } from "./views/site.js";

const COMMANDS = { drain, undrain, refill, clear, disable, enable };

const siteNamed = (name) => sites.find((site) => site.name === name);
const brand = html`<a class="brand" href="#/"><img src="icon.svg" alt="">Perch</a>`;

// A percent sign that begins no escape stands for itself.
function decoded(part) {
  try {
    return decodeURIComponent(part);
  } catch {
    return part;
  }
}

function currentView() {
  const [path, search] = location.hash.split("?");
  return { path: path.split("/").slice(1).filter(Boolean).map(decoded), arguments: Object.fromEntries(new URLSearchParams(search)) };
}

function content(view) {
  const [first, siteName, kind, name] = view.path;
  const site = siteNamed(siteName);
  if (!first) return sites.length > 1 ? fleetView() : siteView(sites[0]);
  if (first === "customers") return customersView(view);
  if (site && !kind) return siteView(site);
  if (site && kind === "events") return eventsView(view, site);
  if (site && kind === "incidents") return incidentsView(view, site);
  if (site && kind === "patches") return patchesView(site);
  if (site && kind === "node" && name) return nodeView(view, site, name);
  if (site && kind === "customer" && name) return customerView(view, site, name);
  return note("There is no such page among the sites that you have signed in to.");
}

const signInPage = (problem) => html`<main class="sign-in panel">${brand}
  <form data-action="token">
    <label>A token, for this site<input name="token" type="password" autocomplete="off" placeholder="perch_…" required></label>
    <button class="primary">Sign in</button>
  </form>
  <label>Or your fleet file, for all of its sites<input id="fleet-file" type="file"></label>
  ${problem && html`<p role="alert">${badge("refused")} ${problem}</p>`}
  ${note(html`The fleet file is the one that <code>PERCH_CONFIG</code> names. It is read in this tab, and each token goes only to its own site.`)}
</main>`;

const account = (user) => html`<div class="account">${user && html`${user.name} <small>${user.role}</small>`}
  <button data-action="sign-out">Sign out</button></div>`;

// The whole search, so that no part of it narrows the list unseen.
function searchText({ path, arguments: { site, search = "", prefix = "" } }) {
  return path[0] === "customers" && `${site ? `${site}/` : ""}${search} ${prefix}`.trim();
}

const operatorsPage = (view, user) => html`
  <header class="top">${brand}
    <form data-action="search" role="search"><input name="search" type="search" aria-label="Search"
      placeholder="Name, circuit, number or address; or a customer and a prefix" value="${searchText(view)}"></form>
    <a href="#/customers">Customers</a>${account(user)}
  </header>
  <nav class="sites">${sites.map((site) => html`<a href="${url("site", site.name)}" class="${view.path[1] === site.name && "current"}">
    ${site.name} ${badge(verdictOf(site))}</a>`)}</nav>
  <main>${content(view)}</main>`;

function page(view) {
  const site = siteNamed(view.path[1]) ?? sites[0];
  const user = userOf(site);
  if (user.data?.role !== "customer" && (user.data || sites.length > 1)) return operatorsPage(view, user.data);
  const own = user.data?.customer;
  const path = ["site", site.name, "customer", own, ...view.path.slice(4)];
  return html`<header class="top">${brand}${account(user.data)}</header>
    <main>${own ? customerView({ ...view, path }, site, own) : absence(user)}</main>`;
}

// "acme 10.1.0.0/16" looks for a route. Anything else looks for customers and nodes, "ams/acme" in one site.
// Text in quotes is looked for as it is.
function search(text) {
  const [, literal] = text.match(/^"(.+)"$/) ?? [];
  if (literal) return void (location.hash = url("customers") + query({ search: literal }));
  const [subject, prefix] = text.split(/\s+/);
  const [, site, name] = subject.match(/^([^/]+)\/(.*)/) ?? [];
  const namesSite = site && (siteNamed(site) || !/^[\d.]+$|:/.test(site));  // and not a prefix's address
  location.hash = url("customers") + query(namesSite ? { site, search: name, prefix } : { search: subject, prefix });
}

const root = document.getElementById("page");
const signIn = (attempt) => attempt.catch((error) => show(root, signInPage(error.message)));

root.addEventListener("click", ({ target: { dataset } }) => {
  if (dataset.action === "sign-out") signOut();
  if (dataset.site) COMMANDS[dataset.action](siteNamed(dataset.site), { ...dataset }).catch(explainFailure);
});

root.addEventListener("change", ({ target }) => {
  if (target.id === "fleet-file") signIn(target.files[0].text().then(signInWithFleetFile));
});

root.addEventListener("submit", (event) => {
  event.preventDefault();
  const { action, url: target } = event.target.dataset;
  const values = Object.fromEntries([...new FormData(event.target)].map(([name, value]) => [name, value.trim()]));
  if (action === "token") signIn(signInWithToken(values.token));
  else if (action === "search") search(values.search);
  else location.hash = target + query(values);
});

// A row's detail opens above its table, which may be far above the window.
let revealedFor;
function revealDetail() {
  const detail = root.querySelector(".detail");
  if (detail && revealedFor !== location.hash) detail.scrollIntoView({ block: "center" });
  revealedFor = detail && location.hash;
}

if (sites.length === 0) {
  show(root, signInPage());
} else {
  keepDrawing(() => {
    const view = currentView();
    document.title = [view.path[3] ?? view.path[1], "Perch"].filter(Boolean).join(" · ");
    try {
      show(root, page(view));
      revealDetail();
    } catch (error) {
      // The last drawing would go on calling itself live.
      show(root, html`<header class="top">${brand}${account()}</header><main>${note(`This view cannot be drawn: ${error.message}`)}</main>`);
      reportError(error);
    }
  });
  addEventListener("hashchange", () => root.querySelectorAll("form").forEach((form) => form.reset()));
}
