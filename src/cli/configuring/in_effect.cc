#include "cli/configuring/in_effect.h"

#include <span>

#include <fmt/ranges.h>

#include "cli/output.h"
#include "cli/progress.h"

namespace perch::cli {
namespace {

constexpr size_t kMaxNamed = 20;

struct Laggards {
  uint64_t of = 0;
  std::vector<Json> customers;
};

Laggards find_laggards(Client& client, const Awaited& awaited, uint64_t revision) {
  Laggards laggards{awaited.deleted.size()};
  std::set<std::string> unseen = awaited.names;
  const Json answer = client.get("/v1/customers");
  for (const Json& customer : sandboxes_in(answer)) {
    if (unseen.erase(customer.at("name")) == 0 && !awaited.all) continue;
    ++laggards.of;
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
