#include "controller/site/site_format.h"

namespace perch::controller {
namespace {

// A node that has restarted is still named in terms, but its new process is bound by none of them.
bool is_engaged(const Cell& cell, const Node& node) {
  const Process& process = node.process();
  return std::ranges::any_of(node.customers, [&](CustomerId id) {
    const Customer& customer = cell.customers.at(id);
    return customer.in_any_term(process) || customer.replica(process) != nullptr ||
           std::ranges::any_of(customer.moves, [&](const auto& move) { return move.second.to == process; });
  });
}

Formats common(Formats a, Formats b) { return {std::max(a.oldest, b.oldest), std::min(a.newest, b.newest)}; }

}  // namespace

Format format_of_config(const Cell& cell) {
  Format format = cell.site ? format_needed(*cell.site) : kFormats.oldest;
  if (!cell.tenant_names->empty()) format = std::max(format, kIdentityFormat);
  for (const auto& [id, customer] : cell.customers) format = std::max(format, customer.format);
  return format;
}

SiteFormat choose_format(const Cell& cell) {
  SiteFormat site{.possible = {format_of_config(cell), kFormats.newest}};
  std::vector<Formats> spoken;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (cell.fleet.gone(node.process())) continue;
    if (!node.is_solo()) spoken.push_back(node.formats());
    const Formats narrowed = common(site.possible, node.formats());
    if (narrowed != site.possible && narrowed.oldest <= narrowed.newest && is_engaged(cell, node))
      site.possible = narrowed;
  }
  const auto speakers = [&](Format format) {
    return std::ranges::count_if(spoken, [format](Formats formats) { return formats.has(format); });
  };
  site.format = site.possible.oldest;
  for (Format format = site.format; site.possible.has(format); format = after(format)) {
    if (speakers(format) > speakers(site.format)) site.format = format;
  }
  return site;
}

Result<> check_spoken_by_all(const Cell& cell, Format format, bool must_all_answer) {
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (!cell.fleet.gone(node.process()) && !node.speaks(format))
      return fail("{} does not speak format {} (its build is {})", name, raw(format),
                  node.build.empty() ? "unnamed" : node.build);
  }
  return cell.check_controllers_read(format, must_all_answer);
}

std::string format_mismatch(const Node& node, const Fleet& fleet) {
  if (node.is_of_0_2_0)
    return fmt::format("{} runs release 0.2.0 (its build is {}), and the site must pass through 0.2.1 first",
                       node.name(), node.build);
  const auto [format, possible] = fleet.site_format();
  return fmt::format(
      "{} speaks formats {} (its build is {}), but the site is at {}, and its config and busy nodes allow {}",
      node.name(), to_string(node.formats()), node.build.empty() ? "unnamed" : node.build, raw(format),
      to_string(possible));
}

}  // namespace perch::controller
