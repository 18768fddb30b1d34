#include "controller/catalog.h"

#include "config/secrets.h"
#include "controller/dispatch.h"
#include "controller/usage.h"

namespace perch::controller {
namespace {

using config::Problem;

// Allowed for each customer beside its config: keys, its term record and what it vacates.
constexpr size_t kWritesPerChange = 3;
constexpr size_t kSlackBytes = 1024;

std::string path_of(size_t index) { return fmt::format("customers[{}]", index); }

std::optional<Problem> inherit_identity(config::Identity& identity, const config::Identity& stored) {
  std::optional<Problem> problem;
  const auto inherit = [&](auto& field, const auto& kept, const char* key) {
    if (field && field != kept) problem = Problem{key, "cannot change; delete the customer first"};
    field = kept;
  };
  inherit(identity.label, stored.label, "identity.label");
  inherit(identity.rd, stored.rd, "identity.rd");
  inherit(identity.mac, stored.mac, "identity.mac");
  inherit(identity.address, stored.address, "identity.address");
  return problem;
}

// Fills in everything that a document may leave out, but for a new customer's identity.
std::optional<Problem> inherit(CustomerRecord& record, const Customer* before) {
  config::Customer& config = record.config;
  if (config.vpn.import_targets.empty() && config.vpn.export_targets.empty()) {
    config.vpn.import_targets = config.vpn.export_targets = {record.own_target};
  }
  if (auto problem = config::restore_secrets(config, before ? &before->config() : nullptr)) return problem;
  return before ? inherit_identity(config.identity, before->config().identity) : std::nullopt;
}

}  // namespace

Catalog::Catalog(Cell& cell, const Stored& stored)
    : cell_(cell),
      revision_(stored.catalog.revision),
      last_id_(stored.catalog.last_id),
      vacated_(cell, stored.vacated) {
  for (const auto& [id, record] : stored.customers) claims_.add(record.config);
}

Result<Applied, Rejection> Catalog::apply(const config::Document& document, bool dry_run) {
  if (auto problem = check_site(document)) return Rejection{*problem};
  const bool new_site = document.site && (!cell_.site || *cell_.site != *document.site);
  if (!new_site && !cell_.site) return Applied{.revision = revision_};
  const config::Site& site = new_site ? *document.site : *cell_.site;
  if ((!cell_.site || cell_.site->core.vni != site.core.vni) && !vacated_.records().empty()) {
    const std::string& gate = vacated_.records().begin()->second.gates.front().node;
    return Rejection{
        {"site.core.vni", fmt::format("cannot change until {} has confirmed letting its customers go", gate)},
        /*temporary=*/true};
  }

  auto changes = changes_in(document, site);
  if (!changes) return Rejection{changes.error()};
  Applied applied{.revision = revision_, .unchanged = document.customers.size() - changes->size()};
  if (new_site) applied.site = cell_.site ? "changed" : "created";
  if (!new_site && changes->empty()) return applied;

  size_t bytes = encode(site).size() + kSlackBytes;
  size_t writes = 1;
  for (Change& change : *changes) {
    if (const auto free = vacated_.check(change.record.config, change.id); !free) {
      return Rejection{{path_of(change.index), free.error().message}, /*temporary=*/true};
    }
    (change.before ? applied.changed : applied.created).push_back(change.record.config.name);
    change.record.revision = Revision{raw(revision_) + 1};
    change.encoded = encode(change.record);
    bytes += change.encoded.size() + kSlackBytes;
    writes += change.before ? kWritesPerChange : 1;
  }
  if (const auto fits = cell_.ledger.begin_atomic(writes, bytes); !fits) {
    return Rejection{{"customers", fits.error().message + "; apply it in parts"}};
  }
  if (dry_run) return applied;

  applied.revision = revision_ = Revision{raw(revision_) + 1};
  if (new_site) {
    cell_.site = std::make_shared<config::Site>(site);
    cell_.site_revision = revision_;
  }
  for (Change& change : *changes) store(change);
  store_catalog();
  if (new_site) {
    for (auto& [id, customer] : cell_.customers) cell_.publish(customer);
  }
  return applied;
}

std::optional<Problem> Catalog::check_site(const config::Document& document) const {
  if (!document.site) {
    if (cell_.site || document.customers.empty()) return std::nullopt;
    return Problem{"site", "is not stored yet; give it before the customers, or with them"};
  }
  if (!cell_.site || cell_.ids.empty() || *cell_.site == *document.site) return std::nullopt;
  if (cell_.site->number != document.site->number) {
    return Problem{"site.number", "cannot change while the site has customers"};
  }
  for (const auto& [name, id] : cell_.ids) {
    if (const auto problem = claims_.check(cell_.customers.at(id).config(), *document.site)) {
      return Problem{"site", fmt::format("does not suit customer {}: {}", name, to_string(*problem))};
    }
  }
  // A gate that had not heard would put the backbone's frames on a VNI that a customer could then be given.
  if (cell_.site->core.vni != document.site->core.vni)
    return Problem{"site.core.vni", "cannot change while the site has customers"};
  return std::nullopt;
}

Result<std::vector<Catalog::Change>, Problem> Catalog::changes_in(const config::Document& document,
                                                                  const config::Site& site) {
  std::vector<Change> changes;
  CustomerId last_id = last_id_;
  for (size_t i = 0; i < document.customers.size(); ++i) {
    const Customer* before = cell_.find(document.customers[i].name);
    if (!before && last_id == kMaxCustomerId)
      return Problem{path_of(i), "the site has run out of customer ids"};
    if (!before) last_id = CustomerId{raw(last_id) + 1};
    const CustomerId id = before ? before->id : last_id;
    CustomerRecord record{.own_target = before ? before->stored->own_target : own_target(id, site),
                          .config = document.customers[i]};
    if (const auto problem = inherit(record, before)) return problem->under(path_of(i));
    if (!before || record.config != before->config()) changes.push_back({id, i, before, std::move(record)});
  }
  if (auto problem = claim(changes, site)) return *problem;
  return changes;
}

// Tries the changes' claims on, beside all that are stored, and takes them off again. Whatever the document
// spells out is claimed before anything is handed out.
std::optional<Problem> Catalog::claim(std::vector<Change>& changes, const config::Site& site) {
  std::optional<Problem> problem;
  size_t claimed = 0;
  for (; claimed < changes.size(); ++claimed) {
    const Change& change = changes[claimed];
    if ((problem = claims_.check(change.record.config, site))) {
      problem = problem->under(path_of(change.index));
      break;
    }
    claims_.add(change.record.config);
  }
  for (Change& change : changes) {
    if (problem || change.before) continue;
    problem = claims_.complete(change.record.config.identity, change.id, site);
    if (problem) problem = problem->under(path_of(change.index));
    claims_.add(change.record.config);
  }
  for (const Change& change : std::span(changes).first(claimed)) {
    claims_.remove(change.record.config);
    if (change.before) claims_.add(change.before->config());
  }
  return problem;
}

void Catalog::store(Change& change) {
  const config::Customer& config = change.record.config;
  Customer& customer = cell_.customers[change.id];
  const bool prefers_anew = change.before && config.preferred_host != customer.config().preferred_host;
  if (change.before) {
    vacated_.note(customer, &config, revision_);
    claims_.remove(customer.config());
  }
  claims_.add(config);
  cell_.ids[config.name] = customer.id = change.id;
  last_id_ = std::max(last_id_, change.id);
  customer.stored = std::make_shared<CustomerRecord>(std::move(change.record));
  cell_.ledger.write(keys::customer(change.id), std::move(change.encoded));
  if (prefers_anew) customer.record.left_preferred = false;
  prefers_anew ? cell_.save(customer) : cell_.publish(customer);
  cell_.to_plan.insert(change.id);
}

void Catalog::store_catalog() {
  const auto site = cell_.site ? std::optional(*cell_.site) : std::nullopt;
  cell_.ledger.put(keys::kCatalog, CatalogRecord{revision_, last_id_, site, cell_.site_revision});
}

void Catalog::remove(Customer& customer) {
  static_cast<void>(cell_.ledger.begin_atomic(4, 1 << 20));
  revision_ = Revision{raw(revision_) + 1};
  vacated_.note(customer, nullptr, revision_);
  claims_.remove(customer.config());
  cell_.ids.erase(customer.name());
  customer.deleted = true;
  cell_.ledger.erase(keys::customer(customer.id));
  cell_.ledger.erase(keys::term(customer.id));
  store_catalog();
  cell_.moving.erase(customer.id);
  cell_.recovering.erase(customer.id);
  cell_.ledger.then([this, id = customer.id](Outcome outcome) {
    if (outcome == Outcome::committed) forget(id);
  });
}

void Catalog::forget(CustomerId id) {
  Customer& customer = cell_.customers.at(id);
  cell_.log({.kind = "deleted", .customer = customer.name()});
  discharge(customer);
  for (const auto& [name, link] : customer.links) {
    Node* node = cell_.fleet.find(name);
    if (!node || node->process() != link.process) continue;
    if (link.replica || link.gate) node->strays.insert(id);
    send_deletion(cell_, *node, id);
  }
  cell_.customers.erase(id);
}

Result<> Catalog::remove_site() {
  if (!cell_.ids.empty()) return fail("the site still has {} customers", cell_.ids.size());
  if (!cell_.site) return Ok{};
  revision_ = Revision{raw(revision_) + 1};
  cell_.site.reset();
  store_catalog();
  return Ok{};
}

}  // namespace perch::controller
