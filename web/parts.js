// What several views are made of.

import { feed, query } from "./feeds.js";
import { ago, duration, number, scaled, time, words } from "./format.js";
import { html } from "./html.js";

const TONES = {
  good: ["healthy", "up", "serving", "Established", "best", "multipath", "done", "moved", "recovered", "drained", "bgp_up", "bfd_up",
         "finished", "racks_finished"],
  busy: ["draining", "copying", "handover", "queued", "starting", "drain", "patching", "cleared", "lost_protection", "running"],
  warning: ["degraded", "unknown", "config_not_in_effect", "config_lost", "certificate_expiring", "etcd_not_compacted", "etcd_other_cluster", "incompatible_build", "rpki_caches_lost", "no_rpki_data",
            "recovering", "unprotected", "silent", "blocked", "stale", "promoted", "failed_over", "no_standby", "repaired", "diverged", "filtered",
            "node_down", "overloaded", "path_lost", "path_lossy", "switch_silent", "switch_not_following", "not_in_flood_list",
            "evpn_session_down", "evpn_mac_conflict",
            "path_mtu", "reflector_down", "gateways_down", "host_full", "tables_full", "sessions_down", "routes_refused", "shared_rack",
            "no_headroom", "not_voting", "drain_blocked", "unconfirmed", "crashed_host", "move_failed", "border_peer_down", "border_lacks_routes",
            "asbr_unfit", "bgp_failed", "disabled", "backbone_flapping", "router_flapping", "tunnel_refused", "gateway_failing", "left_drained", "fast_path_lost", "untested",
            "window_ended", "told_to_stop", "token_expiring"],
  bad: ["down", "no_leader", "unreachable", "gone", "fenced", "waiting", "unplaced", "not_serving", "waiting_for_fence", "out_of_reach",
        "no_host", "no_io_node", "quarantined", "collision", "unauthenticated", "forbidden", "refused", "Idle", "Connect", "Active", "OpenSent", "OpenConfirm",
        "bgp_down", "bfd_down", "state_lost", "lost_sessions", "was_down", "is_down", "failed", "killed"],
};
const MARKS = { good: "●", busy: "◐", warning: "▲", bad: "✕", plain: "○" };

export const toneOf = (state) => Object.keys(TONES).find((tone) => TONES[tone].includes(state)) ?? "plain";

// A state has a word and a shape as well as a colour.
export const badge = (state, text = words(state)) =>
  html`<span class="badge ${toneOf(state)}"><i aria-hidden="true">${MARKS[toneOf(state)]}</i>${text}</span>`;

export const url = (...parts) => "#/" + parts.map(encodeURIComponent).join("/");
export const siteLink = (site) => html`<a href="${url("site", site.name)}">${site.name}</a>`;
export const customerLink = (site, name) => name && html`<a href="${url("site", site.name, "customer", name)}">${name}</a>`;
export const nodeLink = (site, name) => (name ? html`<a href="${url("site", site.name, "node", name)}">${name}</a>` : "–");
export const crumbs = (site, ...rest) => html`<nav class="crumbs"><a href="#/">Fleet</a> / ${siteLink(site)}${rest.map((part) => html` / ${part}`)}</nav>`;

export const isBorder = (name) => name.startsWith("border:");
export const customerApi = (name) => `/v1/customers/${encodeURIComponent(name)}`;
export const statusOf = (site) => feed(site, "/v1/status");
export const userOf = (site) => feed(site, "/v1/whoami", { interval: 3000 });
export const seesSite = (site) => (userOf(site).data?.role ?? "customer") !== "customer";
export const mayOperate = (site) => ["operator", "admin"].includes(userOf(site).data?.role) && userOf(site).error?.code !== "unauthenticated";

// What was last heard is never passed off as the verdict.
export function verdictOf(site) {
  const status = statusOf(site);
  if (status.fresh) {
    const { ready, unknown, desired } = status.data.customers ?? {};
    return unknown > 0 && ready + unknown === desired ? "unknown" : status.data.verdict;
  }
  return status.overdue ? status.error?.code ?? "unreachable" : "connecting";
}

export function age(source) {
  if (source.fresh) return html`<span class="age">${source.age < 2 ? "live" : ago(source.age)}</span>`;
  if (!source.data) return "";
  return html`<span class="age">${badge("stale")} last heard ${ago(source.age)}${source.error && `: ${source.error.message}`}</span>`;
}

export const note = (text) => html`<p class="note">${text}</p>`;

export const untestedList = (site, { untested }) => untested && html`<ul class="problems">${untested.map((each) => html`
  <li>${badge("untested")} ${each.message}${each.customers.slice(0, 5).map((name) => html` ${customerLink(site, name)}`)}</li>`)}</ul>`;

export function absence(source) {
  if (!source.overdue) return note("Asking…");
  return note(html`${badge(source.error?.code ?? "unreachable")} ${source.error?.message ?? "no answer yet"}`);
}

export const panel = (title, source, body) => html`
  <section class="panel ${source.data && !source.fresh && "stale"}">
    <header><h2>${title}</h2>${age(source)}</header>
    <div class="body">${source.data ? body(source.data) : absence(source)}</div>
  </section>`;

// `columns` maps each heading to a function of the row. A heading that starts with # has numbers.
export function table(rows, columns, empty = "None.") {
  if (rows.length === 0) return note(empty);
  const entries = Object.entries(columns).map(([heading, cell]) => [heading.replace("#", ""), cell, heading[0] === "#" && "number"]);
  return html`<div class="scroll"><table>
    <thead><tr>${entries.map(([heading, , kind]) => html`<th class="${kind}">${heading}</th>`)}</tr></thead>
    <tbody>${rows.map((row) => html`<tr>${entries.map(([, cell, kind]) => html`<td class="${kind}">${cell(row)}</td>`)}</tr>`)}</tbody>
  </table></div>`;
}

export const figures = (values) => html`<dl class="figures">${
  Object.entries(values).map(([name, value]) => html`<div><dt>${name}</dt><dd>${value}</dd></div>`)}</dl>`;

export const share = (ready, desired) =>
  html`<span class="${ready < desired && "short"}">${number(ready)}</span><small> / ${number(desired)}</small>`;

// The URL of this view, with some of its arguments changed.
export const withArguments = (view, changes) => url(...view.path) + query({ ...view.arguments, ...changes });

export const pager = (view, next) => (next || view.arguments.after) && html`<nav class="pager">
  ${view.arguments.after && html`<a href="${withArguments(view, { after: "" })}">First page</a>`}
  ${next && html`<a rel="next" href="${withArguments(view, { after: next })}">Next page →</a>`}</nav>`;

export const when = (ageS, unixMs) => html`${time(unixMs)} <small class="ago">${ago(ageS)}</small>`;

export const eventTable = (site, events, none = "There are no such events.") => table([...events].reverse(), {
  When: (event) => when(event.age_s, event.unix_ms),
  Event: (event) => badge(event.kind),
  Customer: (event) => customerLink(site, event.customer),
  Detail: (event) => event.message,
  By: (event) => event.by,
  Cause: (event) => event.cause,
  "#Took": (event) => event.duration_s !== undefined && duration(event.duration_s),
  "#Paused": (event) => event.pause_s !== undefined && duration(event.pause_s),
}, none);

export const moveTable = (site, moves) => table(moves, {
  Customer: (move) => customerLink(site, move.customer),
  What: (move) => move.what,
  Move: (move) => html`${nodeLink(site, move.from)} → ${nodeLink(site, move.to)}`,
  Phase: (move) => badge(move.phase),
  "#Copied": (move) => scaled(move.bytes_copied, "B"),
}, "Nothing is moving.");

export const dropTable = (drops) => table(Object.entries(drops).filter(([, count]) => count > 0), {
  Reason: ([reason]) => words(reason.replace("dropped_", "")),
  "#Frames": ([, count]) => number(count),
}, "Nothing has been dropped.");
