// The part of Catalog that makes and deletes the borders' sandboxes, in the revision that changes the site.
// They follow from the site's config alone, so no document, diff or history names them.

#include "config/secrets.h"
#include "config/validate.h"
#include "controller/catalog/catalog.h"
#include "security/token.h"

namespace perch::controller {

Result<config::Site, config::Problem> Catalog::complete(config::Site site) const {
  if (!site.borders) return site;
  if (auto problem = config::restore_secrets(site, cell_.site.get())) return problem->under("site");
  config::Borders& borders = *site.borders;
  if (borders.client_password.empty()) borders.client_password = security::new_token();
  if (borders.addresses.empty()) {
    const bool are_stored = cell_.site && cell_.site->borders;
    borders.addresses =
        are_stored ? cell_.site->borders->addresses : config::default_border_addresses(site.core);
  }
  if (auto problem = config::validate(site)) return problem->under("site");
  return site;
}

std::optional<config::Problem> Catalog::plan_borders(const Edit& edit, Plan& plan) const {
  if (!plan.changes_site) return std::nullopt;
  CustomerId last_id = last_id_before(*edit.document);
  for (const Change& change : plan.changes) last_id = std::max(last_id, change.id);
  for (const config::BorderId border : config::kBorderIds) {
    Customer* before = cell_.find(std::string(config::name_of(border)));
    const bool is_wanted = plan.site && plan.site->borders;
    // A sandbox's identity never changes, so a border with another address is made anew.
    if (before && (!is_wanted || plan.site->border_at(before->config().identity.address.value()) != border))
      plan.deletions.push_back(std::exchange(before, nullptr));
    if (!is_wanted) continue;

    const auto record = std::make_shared<CustomerRecord>(
        CustomerRecord{.revision = Revision{raw(revision_) + 1},
                       .config = config::border_sandbox(*plan.site->borders, border)});
    Change change{.index = Change::kBorder, .before = before, .record = record};
    if (before) {
      change.id = before->id;
      record->config.identity = before->config().identity;
      if (record->config == before->config()) continue;
    } else if (plan.keeps_ids && !edit.document->backup->border_ids.empty()) {
      change.id = CustomerId{edit.document->backup->border_ids.at(raw(border))};
    } else if (last_id < kMaxCustomerId) {
      change.id = last_id = CustomerId{raw(last_id) + 1};
    } else {
      return config::Problem{"site.borders", "the site has run out of customer ids"};
    }
    plan.changes.push_back(std::move(change));
  }
  return std::nullopt;
}

}  // namespace perch::controller
