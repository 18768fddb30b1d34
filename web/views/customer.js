import { feed, query } from "../feeds.js";
import { duration, number, scaled, sum } from "../format.js";
import { html } from "../html.js";
import { badge, crumbs, dropTable, eventTable, figures, mayOperate, moveTable, nodeLink, note, pager, panel, share, table,
         url } from "../parts.js";
import { plot, rates } from "../plot.js";
import { stateOf } from "./customers.js";

const ROUTES_ON_PAGE = 50;
const CIRCUITS_ON_PAGE = 500;
const EVENTS_SHOWN = 100;

const code = (text) => html`<code>${text}</code>`;

const peerTable = (peers) => table(peers, {
  Peer: (peer) => code(peer.peer),
  "#AS": (peer) => peer.asn,
  Role: (peer) => peer.role,
  State: (peer) => badge(peer.state),
  "#Up/down": (peer) => duration(peer.since_s),
  "#Resets": (peer) => peer.resets,
  "#Received": (peer) => number(peer.received),
  "#Accepted": (peer) => number(peer.accepted),
  "#Advertised": (peer) => number(peer.advertised),
  BFD: (peer) => (peer.bfd ? badge(peer.bfd.state) : "–"),
  "Last error": (peer) => peer.last_error && `${peer.last_error} (${duration(peer.last_error_age_s)} ago)`,
});

function sessions({ site, api, view }) {
  const page = feed(site, `${api}/show/peers` + query({ after: view.arguments.after }), { interval: 2000 });
  return panel("BGP sessions", page, (data) => [peerTable(data.peers), pager(view, data.next)]);
}

function counters(data) {
  const own = data.circuits.filter((circuit) => circuit.name !== "core");
  return {
    received: 8 * sum(own, (circuit) => circuit.received_bytes),
    sent: 8 * sum(own, (circuit) => circuit.sent_bytes),
    discontinuity: Math.max(...data.circuits.map((circuit) => circuit.discontinuity_time_ms)),
    forwarded: data.forwarded_packets,
    dropped: sum(Object.values(data.drops), (count) => count),
  };
}

const circuitsOf = ({ site, api }) => feed(site, `${api}/show/circuits?limit=${CIRCUITS_ON_PAGE}`, { sample: counters });

function traffic(subject) {
  const source = circuitsOf(subject);
  const rate = (key) => rates(source.samples, (value) => value[key]);
  return html`<div class="columns">
    ${panel(source.data?.next ? `Traffic on its first ${CIRCUITS_ON_PAGE} circuits` : "Traffic on its circuits", source,
            () => plot("bit/s", { In: rate("received"), Out: rate("sent") }))}
    ${panel("Packets", source, () => plot("pps", { Forwarded: rate("forwarded"), Dropped: rate("dropped") }))}</div>`;
}

const circuits = (subject) => html`${panel("Circuits", circuitsOf(subject), (data) => table(data.circuits, {
  Circuit: (circuit) => circuit.name,
  "#VNI": (circuit) => circuit.vni,
  VLAN: (circuit) => [circuit.vlan, circuit.inner_vlan].filter(Boolean).join("."),
  Addresses: (circuit) => code(circuit.addresses.join(" ")),
  "#MTU": (circuit) => circuit.mtu,
  "#Packets in": (circuit) => number(circuit.received_packets),
  "#Packets out": (circuit) => number(circuit.sent_packets),
  "#Dropped": (circuit) => number(sum(Object.values(circuit.drops), (count) => count)),
  "Counted since": (circuit) => new Date(circuit.discontinuity_time_ms).toLocaleString(),
}))}${panel("Drops", circuitsOf(subject), (data) => dropTable(data.drops))}`;

function nextHop(hop) {
  if (hop.kind === "backbone") return html`${code(hop.address)}&nbsp;<small>label&nbsp;${hop.label}</small>`;
  return html`${code(hop.address ?? hop.kind)}&nbsp;<small>${hop.circuit}</small>`;
}

const routeTable = (routes) => table(routes.flatMap(({ prefix, paths }) => paths.map((path, i) => ({ ...path, prefix: i === 0 && prefix }))), {
  Prefix: (path) => path.prefix && code(path.prefix),
  Status: (path) => [badge(path.status), path.stale && badge("stale")],
  From: (path) => path.protocol,
  "Next hop": (path) => nextHop(path.next_hop),
  "AS path": (path) => code(path.as_path),
  "#Local pref": (path) => path.local_pref,
  "#MED": (path) => path.med,
  Communities: (path) => html`<small>${path.communities.join(" ")}</small>`,
  Why: (path) => path.reason,
}, "No route matches.");

function routes({ site, api, view }) {
  const { prefix, peer, after } = view.arguments;
  const page = feed(site, `${api}/show/routes` + query({ prefix, peer, after, limit: ROUTES_ON_PAGE }), { interval: 2000 });
  return html`<form class="filters" data-url="${url(...view.path)}">
      <input name="prefix" value="${prefix}" aria-label="Prefix" placeholder="A prefix, or an address for its longest match">
      <input name="peer" value="${peer}" aria-label="Peer" placeholder="From peer"><button>Search</button></form>
    ${panel("Routes", page, (data) => [routeTable(data.routes), pager(view, data.next)])}`;
}

const history = ({ site, name }) => panel("Moves and failovers under this leader", feed(site, "/v1/events" + query({ customer: name }), { interval: 2000 }),
  (data) => eventTable(site, data.events, EVENTS_SHOWN));

function summary(site, customer) {
  const node = (name) => (mayOperate(site) ? nodeLink(site, name) : name ?? "–");
  return html`${figures({
    Sessions: share(customer.established, customer.sessions),
    Routes: number(customer.routes),
    Memory: scaled(customer.memory_bytes, "B"),
    Owner: node(customer.owner),
    Shadow: node(customer.shadow),
    Gate: node(customer.gate),
    Standby: node(customer.standby),
    "Revision in effect": html`${customer.revision_in_effect}<small> of ${customer.revision} stored</small>`,
  })}${customer.problem && note(customer.problem)}${customer.move && moveTable(site, [customer.move])}`;
}

export function customerView(view, site, name) {
  const subject = { view, site, name, api: `/v1/customers/${encodeURIComponent(name)}` };
  const customer = feed(site, `${subject.api}?config=false`);
  const tabs = { sessions, circuits, routes, ...(mayOperate(site) && { history }) };
  const current = Object.hasOwn(tabs, view.path[4]) ? view.path[4] : "sessions";
  return html`${mayOperate(site) && crumbs(site, name)}
    ${panel(html`<big>${name}</big> ${customer.fresh && badge(stateOf(customer.data))}`, customer, (data) => summary(site, data))}
    ${customer.data && html`${traffic(subject)}
      <nav class="tabs">${Object.keys(tabs).map((tab) => html`
        <a class="${tab === current && "current"}" href="${url("site", site.name, "customer", name, tab)}">${tab}</a>`)}</nav>
      ${tabs[current](subject)}`}`;
}
