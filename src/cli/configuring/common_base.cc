#include "cli/configuring/common_base.h"

#include <set>

namespace perch::cli {
namespace {

// Nothing if the site finds fault with the files. The apply itself then says what.
std::optional<Json> outcome_of(Delivery& delivery, bool prunes) {
  try {
    return delivery.client.post(
        "/v1/apply", delivery.file.body(), /*dry_run=*/true,
        {{"force", "true"}, {"compared", "true"}, {"prune", prunes ? "true" : "false"}});
  } catch (const Failure& failure) {
    if (failure.cause != Cause::bad_input && failure.cause != Cause::failed) throw;
    return std::nullopt;
  }
}

std::map<std::string, uint64_t> last_revisions(Client& client) {
  std::map<std::string, uint64_t> revisions;
  const Json listing = client.get("/v1/customers");
  for (const Json& customer : listing.at("customers"))
    revisions[customer.at("name")] = customer.at("revision");
  return revisions;
}

}  // namespace

// A file that is up to date, or that changes nothing, is as good as based on the present revision. That is
// read first, so the site still refuses whatever is changed while we look.
void choose_common_base(const Arguments& arguments, Delivery& delivery) {
  auto& [file, client] = delivery;
  const std::optional<uint64_t> earliest = file.document.based_on;
  const auto is_later = [&](const ConfigFile::Origin& origin) { return origin.based_on > earliest; };
  if (arguments.force || (!is_later(file.site_origin) && std::ranges::none_of(file.origins, is_later)))
    return;

  const uint64_t present = client.get("/v1/history").at("revision");
  const std::optional<Json> outcome = outcome_of(delivery, arguments.prune);
  // No file says when its author last saw a customer that is to be deleted.
  if (!outcome || !outcome->at("deleted").empty()) return;

  std::optional<uint64_t> out_of_date;
  const auto judge = [&](std::optional<uint64_t> base, uint64_t last_changed) {
    if (base && (*base < last_changed || *base > present))
      out_of_date = std::min(*base, out_of_date.value_or(*base));
  };
  // Only the site knows whether what is to be created has been deleted since.
  constexpr uint64_t kUnknown = UINT64_MAX;
  if (outcome->at("site") == "created") judge(file.site_origin.based_on, kUnknown);
  if (outcome->at("site") == "changed")
    judge(file.site_origin.based_on, client.get("/v1/site").at("revision"));
  std::set<std::string> written = outcome->at("changed");
  written.merge(outcome->at("created").get<std::set<std::string>>());
  const std::map<std::string, uint64_t> stored = last_revisions(client);
  for (size_t i = 0; i < file.origins.size(); ++i) {
    const std::string& name = file.document.customers[i].name;
    if (written.contains(name))
      judge(file.origins[i].based_on, stored.contains(name) ? stored.at(name) : kUnknown);
  }
  file.document.based_on = out_of_date.value_or(present);
}

}  // namespace perch::cli
