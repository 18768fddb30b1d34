#include "controller/catalog/renaming.h"

#include "config/text.h"

namespace perch::controller {

Result<Edit> renaming_of(const Cell& cell, const std::string& from, const std::string& to) {
  const auto names_it = [&](const config::SharedTarget& shared) {
    return std::ranges::count(shared.with, from) != 0;
  };
  config::Document document;
  bool is_known = false;
  for (const auto& [name, id] : cell.ids) {
    const config::Customer& stored = cell.customers.at(id).config();
    const bool is_its_own = stored.tenant_or_name() == from;
    if (!is_its_own && std::ranges::none_of(stored.vpn.shared_targets, names_it)) continue;
    is_known = true;
    if (from == to) continue;
    config::Customer& customer = document.customers.emplace_back(stored);
    if (is_its_own) customer.tenant = to;
    for (config::SharedTarget& shared : customer.vpn.shared_targets) {
      // A list that has both names bridges the time in which another site still has the old one.
      if (std::ranges::count(shared.with, to) == 0) std::ranges::replace(shared.with, from, to);
    }
  }
  if (!is_known) return fail("no customer has the tenant {}, or names it", config::abridged(from));
  return Edit{.document = std::make_shared<config::Document>(std::move(document)), .renames_tenant = true};
}

}  // namespace perch::controller
