import { feed, query } from "../feeds.js";
import { byName, duration, number, scaled, sum, time } from "../format.js";
import { html } from "../html.js";
import { badge, crumbs, customerApi, dropTable, figures, isBorder, moveTable, nodeLink, note, pager, panel, seesSite, table, url, when,
         withArguments } from "../parts.js";
import { plot, rates } from "../plot.js";
import { commandButton } from "../session_commands.js";
import { sessionsOf, stateOf } from "./customers.js";
import { eventPages } from "./events.js";

const ROUTES_ON_PAGE = 50;
const CIRCUITS_ON_PAGE = 500;
const CHANGES_ON_PAGE = 40;
const ROUTES_FEED = { interval: 2000, list: "routes" };
const ROUTE_VIEWS = { table: "In the table", received: "As received", advertised: "As advertised to the peer" };

const code = (text) => html`<code>${text}</code>`;

// Seldom, as a config can be large.
const configOf = ({ site, api }) => feed(site, api, { interval: 10000 }).data?.config;
const described = (part) => part?.description && html`<br><small>${part.description}</small>`;

const neighbourOf = (subject, { peer, options }) =>
  configOf(subject)?.neighbours?.find((each) => each.address === peer && (!options?.circuit || each.circuit === options.circuit));

function peerCell(subject, { peer, options }) {
  const neighbour = neighbourOf(subject, { peer, options });
  return html`<a href="${withArguments(subject.view, { peer })}">${code(peer)}</a> <small>${options?.circuit}</small>${described(neighbour)}`;
}

const circuitCell = (subject, { name, disabled, why_disabled: why }) => html`
  <a href="${withArguments(subject.view, { circuit: name })}">${name}</a> ${disabled && badge("disabled")} <small>${why}</small>${
  described(configOf(subject)?.circuits?.find((each) => each.name === name))}`;

function peerButtons({ site, name }, peer) {
  const button = (action) => commandButton(site, name, action, "peer", peer.peer, peer.options?.circuit);
  if (peer.disabled_circuit) return commandButton(site, name, "enable", "circuit", peer.disabled_circuit);
  if (peer.options?.shutdown) return button("enable");
  const mayDisable = peer.role === "customer" || (isBorder(name) && peer.role !== "client");
  return [button("clear"), mayDisable && button("disable")];
}

function lastError(subject, peer) {
  const reason = peer.options?.shutdown && !peer.disabled_circuit && neighbourOf(subject, peer)?.shutdown_message;
  if (reason) return `it is disabled: ${reason}`;
  if (peer.why_down && peer.why_down !== peer.last_error) return peer.why_down;
  return peer.last_error && `${peer.last_error} (${duration(peer.last_error_age_s)} ago)`;
}

const peerTable = (subject, peers) => table(peers, {
  Peer: (peer) => peerCell(subject, peer),
  "#AS": (peer) => peer.asn,
  Role: (peer) => peer.role,
  State: (peer) => badge(peer.state),
  "#Up/down": (peer) => peer.since_s !== undefined && duration(peer.since_s),
  "#Resets": (peer) => peer.resets,
  "#Received": (peer) => number(peer.received),
  "#Accepted": (peer) => number(peer.accepted),
  "#Advertised": (peer) => number(peer.advertised),
  BFD: (peer) => (peer.bfd ? badge(peer.bfd.state) : "–"),
  "Reset by": (peer) => peer.last_reset?.by,
  "Last error": (peer) => html`<span class="words">${lastError(subject, peer)}</span>`,
  "": (peer) => peerButtons(subject, peer),
});

function sessionChanges(title, { site, api, view }, filters) {
  const page = feed(site, `${api}/show/history` + query({ ...filters, limit: CHANGES_ON_PAGE }), { interval: 2000, list: "history" });
  return panel(title, page, (data) => [table(data.history, {
    When: (change) => when(change.age_s, Date.now() - 1000 * (change.age_s + page.age)),
    Peer: (change) => code(change.peer),
    Event: (change) => badge(change.kind),
    By: (change) => change.by,
    Reason: (change) => change.reason,
  }, "No session has changed."), !filters.peer && pager(view, data.next)]);
}

function peerDetail(subject, peer) {
  const sample = ({ peers: [row] }) => ({ ...row, updates: row?.counters?.updates_received, discontinuity: row?.discontinuity_id });
  const source = feed(subject.site, `${subject.api}/show/peers` + query({ peer }), { sample, list: "peers" });
  const level = (key) => source.samples.map(({ at, value }) => ({ at, value: value[key] ?? 0 }));
  return html`<div class="detail">${sessionChanges(`Changes of ${peer}`, subject, { peer })}</div><div class="columns">
    ${panel(`Routes of ${peer}`, source, () => plot("", { Accepted: level("accepted"), Advertised: level("advertised") }))}
    ${panel(`UPDATEs from ${peer}`, source, () => plot("/s", { Received: rates(source.samples, (value) => value.updates) }))}</div>`;
}

function sessions(subject) {
  const { site, api, view } = subject;
  const page = feed(site, `${api}/show/peers` + query({ after: view.arguments.after }), { interval: 2000, list: "peers" });
  return [view.arguments.peer && peerDetail(subject, view.arguments.peer),
          panel("BGP sessions", page, (data) => [peerTable(subject, data.peers), pager(view, data.next)])];
}

const dropped = (counted) => sum(Object.values(counted.drops ?? {}), (count) => count);

// A border has only the core, and what comes by that ends there.
function counters(data, ofBorder) {
  const own = data.circuits.filter((circuit) => ofBorder || circuit.name !== "core");
  const each = data.circuits.map((circuit) => [circuit.name, {
    received: 8 * circuit.received_bytes,
    sent: 8 * circuit.sent_bytes,
    packets: circuit.received_packets,
    dropped: dropped(circuit),
    discontinuity: circuit.discontinuity_time_ms,
  }]);
  return {
    circuits: new Map(each),
    received: 8 * sum(own, (circuit) => circuit.received_bytes),
    sent: 8 * sum(own, (circuit) => circuit.sent_bytes),
    // A disabled circuit's counts leave the sums, and come back when it is enabled.
    discontinuity: data.circuits.map((circuit) => `${circuit.name} ${circuit.disabled ?? circuit.discontinuity_time_ms}`).join(),
    packets: sum(data.circuits, (circuit) => circuit.received_packets),
    forwarded: data.forwarded_packets,
    dropped: dropped(data),
  };
}

const circuitsOf = ({ site, api, name }) => feed(site, `${api}/show/circuits?limit=${CIRCUITS_ON_PAGE}`,
  { sample: (data) => counters(data, isBorder(name)), list: "circuits", atLeast: Infinity });

function traffic(subject) {
  const source = circuitsOf(subject);
  const rate = (key) => rates(source.samples, (value) => value[key]);
  const passed = isBorder(subject.name) ? { Received: rate("packets") } : { Forwarded: rate("forwarded") };
  return html`<div class="columns">
    ${panel("Traffic on its circuits", source, () => plot("bit/s", { In: rate("received"), Out: rate("sent") }))}
    ${panel("Packets", source, () => plot("pps", { ...passed, Dropped: rate("dropped") }))}</div>`;
}

function circuitTraffic(subject, name) {
  const source = circuitsOf(subject);
  const samples = source.samples.map(({ at, value }) => ({ at, value: value.circuits.get(name) ?? {} }));
  const rate = (key) => rates(samples, (value) => value[key]);
  return html`<div id="circuit-traffic" class="columns detail">
    ${panel(`Traffic on ${name}`, source, () => plot("bit/s", { In: rate("received"), Out: rate("sent") }))}
    ${panel(`Packets from ${name}`, source, () => plot("pps", { Received: rate("packets"), Dropped: rate("dropped") }))}</div>`;
}

// The site lists disabled circuits last. A row must not move when it is disabled, or another's button takes its place.
const inFixedOrder = (a, b) => (a.name === "core") - (b.name === "core") || byName(a, b);

const circuits = (subject) => html`${subject.view.arguments.circuit && circuitTraffic(subject, subject.view.arguments.circuit)}${panel("Circuits", circuitsOf(subject), (data) => [table([...data.circuits].sort(inFixedOrder), {
  Circuit: (circuit) => circuitCell(subject, circuit),
  "#VNI": (circuit) => circuit.vni,
  VLAN: (circuit) => [circuit.vlan, circuit.inner_vlan].filter(Boolean).join("."),
  Addresses: (circuit) => code(circuit.addresses.join(" ")),
  "#MTU": (circuit) => circuit.mtu,
  "#Packets in": (circuit) => number(circuit.received_packets),
  "#Packets out": (circuit) => number(circuit.sent_packets),
  "#Dropped": (circuit) => number(dropped(circuit)),
  "Counted since": (circuit) => !circuit.disabled && time(circuit.discontinuity_time_ms),
  "": ({ name, disabled }) => name !== "core" && commandButton(subject.site, subject.name, disabled ? "enable" : "disable", "circuit", name),
}), data.gap_time_ms && note(`Counts may lack packets from just before ${time(data.gap_time_ms)}.`)])}${panel("Drops", circuitsOf(subject), (data) => dropTable(data.drops))}`;

function nextHop(hop) {
  if (hop.kind === "backbone") return html`${code(hop.address)}&nbsp;<small>label&nbsp;${hop.label}</small>`;
  return html`${code(hop.address ?? hop.kind)}&nbsp;<small>${hop.circuit}</small>`;
}

const routeTable = ({ routes, next }, none = "No route matches.") => table(routes.flatMap(({ prefix, paths }) => paths.map((path, i) => ({ ...path, prefix: i === 0 && prefix }))), {
  Prefix: (path) => path.prefix && code(path.prefix),
  Status: (path) => [badge(path.status ?? "advertised"), path.stale && badge("stale")],
  From: (path) => (path.peer ? code(path.peer) : path.protocol),
  "Next hop": (path) => (path.next_hop ? nextHop(path.next_hop) : "self"),
  "AS path": (path) => code(path.as_path),
  "#Local pref": (path) => path.local_pref,
  "#MED": (path) => path.med,
  Communities: (path) => html`<small>${path.communities.join(" ")}</small>`,
  Why: (path) => path.reason,
}, next ? "None so far; still looking…" : none);

// No route lies within the prefix, so the longest match of its first address is one that covers it.
function coveringRoute({ site, api }, { prefix, ...filters }) {
  const found = feed(site, `${api}/show/routes` + query({ ...filters, prefix: prefix.split("/")[0] }), ROUTES_FEED).data;
  return found && [found.routes.length > 0 && note(`No route lies within ${prefix}. This one covers it:`), routeTable(found)];
}

function routes(subject) {
  const { site, api, view } = subject;
  const { prefix, peer, after } = view.arguments;
  const filters = { prefix, peer, view: view.arguments.view };
  const page = feed(site, `${api}/show/routes` + query({ ...filters, after, limit: ROUTES_ON_PAGE }), ROUTES_FEED);
  const isBare = (data) => data.routes.length === 0 && !data.next && !after && prefix?.includes("/");
  return html`<form class="filters" data-url="${url(...view.path)}">
      <input name="prefix" value="${prefix}" aria-label="Prefix" placeholder="A prefix, or an address for its longest match">
      <input name="peer" value="${peer}" aria-label="Peer" placeholder="Peer">
      <select name="view" aria-label="View">${Object.entries(ROUTE_VIEWS).map(([value, text]) => html`
        <option value="${value}" ${value === filters.view && "selected"}>${text}</option>`)}</select><button>Search</button></form>
    ${panel("Routes", page, (data) => (isBare(data) ? coveringRoute(subject, filters) : [routeTable(data, after && "There are no more."), pager(view, data.next)]))}`;
}

const history = (subject) => [
  sessionChanges("Changes of its sessions", subject, { after: subject.view.arguments.after }),
  seesSite(subject.site) && eventPages("Moves, failovers and other events", subject.view, subject.site, { customer: subject.name }),
];

function summary(site, customer) {
  const node = (name) => (seesSite(site) ? nodeLink(site, name) : name ?? "–");
  return html`${figures({
    Sessions: sessionsOf(customer),
    Routes: number(customer.routes),
    Memory: scaled(customer.memory_bytes, "B"),
    Owner: node(customer.owner),
    Shadow: node(customer.shadow),
    Gate: node(customer.gate),
    Standby: node(customer.standby),
    "Revision in effect": html`${customer.revision_in_effect}<small> of ${customer.revision} stored</small>`,
  })}${customer.is_disabled && note("All its circuits are disabled, so its own routers have no sessions.")}${customer.problem && note(customer.problem)}${customer.move && moveTable(site, [customer.move])}`;
}

export function customerView(view, site, name) {
  const subject = { view, site, name, api: `/v1/customers/${encodeURIComponent(name)}` };
  const customer = feed(site, `${subject.api}?config=false`);
  const tabs = { sessions, circuits, routes, history };
  const current = Object.hasOwn(tabs, view.path[4]) ? view.path[4] : "sessions";
  return html`${seesSite(site) && crumbs(site, name)}
    ${panel(html`<big>${name}</big> ${customer.fresh && badge(stateOf(customer.data))}`, customer,
            (data) => [configOf(subject)?.description && note(configOf(subject).description), summary(site, data)])}
    ${customer.data && html`${traffic(subject)}
      <nav class="tabs">${Object.keys(tabs).map((tab) => html`
        <a class="${tab === current && "current"}" href="${url("site", site.name, "customer", name, tab)}">${tab}</a>`)}</nav>
      ${tabs[current](subject)}`}`;
}
