import { drainButton, drainProgress } from "../drain.js";
import { feed, query } from "../feeds.js";
import { number, scaled } from "../format.js";
import { html } from "../html.js";
import { badge, crumbs, dropTable, figures, pager, panel, table } from "../parts.js";
import { plot } from "../plot.js";
import { customerColumns, PAGE } from "./customers.js";

const facts = (node) => figures({
  Address: node.address,
  ...(node.role !== "controller" && { Rack: node.rack }),
  ...(node.role === "io" && { Gates: number(node.gates), Standbys: number(node.standbys),
    Tables: html`${scaled(node.table_bytes, "B")}<small> / ${scaled(node.table_capacity_bytes, "B")}</small>` }),
  ...(node.role === "host" && {
    Owners: number(node.owners),
    Shadows: number(node.shadows),
    Routes: scaled(node.routes),
    "Memory planned": html`${scaled(node.memory_planned_bytes, "B")}<small> / ${scaled(node.memory_bytes, "B")}</small>`,
  }),
});

function sandboxes(view, site, { name, holds }) {
  const page = feed(site, "/v1/customers" + query({ node: name, limit: PAGE, after: view.arguments.after, config: "false" }));
  const seatOf = (sandbox) => ["owner", "shadow", "gate", "standby"].find((seat) => sandbox[seat] === name);
  const borders = page.data?.borders?.filter((border) => seatOf(border) || border.holders.includes(name)) ?? [];
  const { Customer, ...others } = customerColumns;
  return panel(`Customers${page.data ? `: ${number(page.data.total)}` : ""}${borders.length > 0 ? `; borders: ${borders.length}` : ""}`, page, (data) => [
    table([...borders, ...data.customers].map((sandbox) => ({ ...sandbox, site })), { Customer, Here: (row) => seatOf(row) ?? "copy", ...others },
          holds > 0 ? `It has yet to let go of ${number(holds)} that are not listed here.` : "It holds nothing."),
    pager(view, data.next),
  ]);
}

export function nodeView(view, site, name) {
  const node = feed(site, `/v1/nodes/${encodeURIComponent(name)}`, { sample: (data) => (data.state === "up" ? data.packets_per_s ?? 0 : null) });
  return html`${crumbs(site, name)}
    ${panel(html`<big>${name}</big> ${node.fresh && [badge(node.data.state), drainButton(site, node.data)]}`, node,
            (data) => [facts(data), node.fresh && data.drain && drainProgress(site, data.drain)])}
    ${node.data?.counters && html`<div class="columns">
      ${panel("Traffic", node, () => plot("pps", { Packets: node.samples.filter(({ value }) => value !== null) }))}
      ${panel("Drops since it started", node, (data) => dropTable(data.counters))}
    </div>${sandboxes(view, site, node.data)}`}`;
}
