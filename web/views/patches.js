// The reports that runs of `perch patch` have left with a site.

import { feed } from "../feeds.js";
import { duration, number, sum, time } from "../format.js";
import { html } from "../html.js";
import { badge, crumbs, customerLink, figures, note, panel, url } from "../parts.js";

const RECENT_MS = 3 * 86400 * 1000;  // so that Monday has Friday night's

const patchesOf = (site) => feed(site, "/v1/patches", { interval: 2000 });

const nodeList = (title, nodes) => nodes.length > 0 && html`<p>${title}: ${nodes.join(" ")}</p>`;

function resets(byCustomer) {
  const names = Object.keys(byCustomer);
  return html`${number(sum(Object.values(byCustomer), (count) => count))} <small>${names.slice(0, 5).join(" ")}${names.length > 5 && " …"}</small>`;
}

const report = (site, patch) => html`<article class="patch">
  <p>${badge(patch.outcome)} <b>Run ${patch.run}</b> by ${patch.by}, as of ${time(patch.unix_ms)}, of the patch that began at ${time(patch.began_unix_ms)}.</p>
  ${patch.reason && html`<p>Why it stopped: ${patch.reason}</p>`}
  ${patch.overran_s > 0 && html`<p>It overran its window by ${duration(patch.overran_s)}.</p>`}
  ${figures({
    "Nodes patched": html`${number(patch.patched.length)}<small> / ${number(patch.patched.length + patch.left.length)}</small>`,
    Waves: number(patch.waves),
    Moves: number(patch.moves),
    "Worst interruption": patch.worst_interrupted
      ? html`${duration(patch.worst_interruption_s)} <small>${customerLink(site, patch.worst_interrupted)}</small>` : "none",
    "Resets by routers": resets(patch.resets_by_routers),
    "Resets by operators": resets(patch.resets_by_operators),
    "Other resets": resets(patch.other_resets),
  })}
  ${nodeList("Patched", patch.patched)}${nodeList("Left", patch.left)}${nodeList("Out of service", patch.out_of_service)}
  ${nodeList("Yet to pass the soak and check", patch.unchecked)}${nodeList("Roles left out", patch.roles_left_out ?? [])}
</article>`;

// For the site's own page.
export function latestPatch(site) {
  const source = patchesOf(site);
  const [patch] = source.data?.patches ?? [];
  return patch && Date.now() - patch.unix_ms < RECENT_MS && html`<div id="patch">${panel("The latest patch", source, () => [
    report(site, patch), html`<nav class="pager"><a href="${url("site", site.name, "patches")}">Earlier runs →</a></nav>`])}</div>`;
}

export const patchesView = (site) => html`${crumbs(site, "patches")}${panel("Patches", patchesOf(site), ({ patches }) => (
  patches.length > 0 ? patches.map((patch) => report(site, patch)) : note("No patch is on record.")))}`;
