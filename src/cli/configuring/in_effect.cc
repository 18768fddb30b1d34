#include "cli/configuring/in_effect.h"

#include <span>

#include <fmt/ranges.h>

#include "cli/output.h"
#include "cli/progress.h"
#include "config/borders.h"

namespace perch::cli {
namespace {

constexpr size_t kMaxNamed = 20;
constexpr size_t kMostInAQuestion = 100;

struct Laggards {
  uint64_t of = 0;
  std::vector<Json> customers;
};

// Those of the customers whose routes the border has discarded, and has yet to ask its peers for again.
std::set<std::string> awaited_at(Client& client, const std::string& border,
                                 std::span<const std::string> names) {
  std::set<std::string> awaited;
  try {
    while (!names.empty()) {
      const auto some = names.first(std::min(names.size(), kMostInAQuestion));
      names = names.subspan(some.size());
      const Json answer = client.get(customer_path(border) + "/show/awaited",
                                     {{"customers", fmt::to_string(fmt::join(some, ","))}});
      if (!answer.value("has_discarded", false)) break;
      awaited.merge(answer.at("customers").get<std::set<std::string>>());
    }
  } catch (const Failure& failure) {
    // A border that is gone, down or of 0.2.1 keeps no change from taking effect.
    if (failure.cause != Cause::bad_input && failure.cause != Cause::failed) throw;
  }
  return awaited;
}

std::vector<Json> find_those_without_routes(Client& client, const Json& borders,
                                            const std::vector<std::string>& names) {
  std::map<std::string, std::string> lacking_at;
  for (const Json& border : borders) {
    if (border.at("state") != "serving") continue;
    for (const std::string& name : awaited_at(client, border.at("name"), names))
      lacking_at.try_emplace(name, border.at("name").get<std::string>());
  }
  std::vector<Json> customers;
  for (const auto& [name, border] : lacking_at) {
    customers.push_back(
        {{"name", name},
         {"problem", border + " has discarded routes of its VPN, and has yet to ask for them"}});
  }
  return customers;
}

Laggards find_laggards(Client& client, const Awaited& awaited, uint64_t revision) {
  Laggards laggards{awaited.deleted.size()};
  std::set<std::string> unseen = awaited.names;
  std::vector<std::string> seen;
  const Json answer = client.get("/v1/customers");
  for (const Json& customer : sandboxes_in(answer)) {
    if (unseen.erase(customer.at("name")) == 0 && !awaited.all) continue;
    ++laggards.of;
    if (!config::is_border_name(text_at(customer, "name"))) seen.push_back(customer.at("name"));
    if (customer.at("revision_in_effect") < std::min(customer.at("revision").get<uint64_t>(), revision))
      laggards.customers.push_back(customer);
  }
  for (const Json& deletion : answer.value("deleting", Json::array())) {
    // A change of the whole site, such as a restore that is run again, waits for earlier deletions too.
    if (deletion.at("revision") > revision || !(awaited.all || awaited.deleted.contains(deletion.at("name"))))
      continue;
    if (!awaited.deleted.contains(deletion.at("name"))) ++laggards.of;
    const auto nodes = deletion.at("nodes").get<std::vector<std::string>>();
    laggards.customers.push_back(
        {{"name", deletion.at("name")},
         {"problem", fmt::format("deleted, with no word from {} of letting go", fmt::join(nodes, " and "))}});
  }
  if (!unseen.empty()) give_up(Cause::failed, "customer {} has been deleted meanwhile", *unseen.begin());
  if (laggards.customers.empty())
    laggards.customers = find_those_without_routes(client, answer.value("borders", Json::array()), seen);
  return laggards;
}

}  // namespace

void wait_until_in_effect(Client& client, const Awaited& awaited, uint64_t revision, double timeout_s) {
  Progress progress(timeout_s);
  Laggards laggards;
  const bool in_time = progress.wait([&] {
    laggards = find_laggards(client, awaited, revision);
    if (laggards.customers.empty()) return true;
    progress.show(laggards.of - laggards.customers.size(), laggards.of, "in effect");
    return false;
  });
  if (in_time) return;
  std::string detail;
  for (const Json& customer :
       std::span(laggards.customers).first(std::min(laggards.customers.size(), kMaxNamed))) {
    detail += fmt::format("\n  {}: {}", text_at(customer, "name"),
                          text_at(customer, customer.contains("problem") ? "problem" : "state"));
  }
  give_up(Cause::failed, "the config is stored, but not yet in effect after {} s; see `perch status`{}",
          timeout_s, detail);
}

}  // namespace perch::cli
