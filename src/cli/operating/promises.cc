#include "cli/operating/promises.h"

#include "cli/output.h"
#include "config/borders.h"

namespace perch::cli {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kUnheard = 2s;
constexpr Duration kUnprotected = 5s;

}  // namespace

void Promises::expect(const std::string& node) {
  excused_.erase(node);
  incarnations_.erase(node);
}

bool Promises::check() {
  Doubts doubts;
  check_nodes(doubts);
  check_customers(doubts);
  const auto now = Clock::now();
  checked_at_ = now;
  std::erase_if(doubted_since_, [&](const auto& entry) { return !doubts.contains(entry.first); });
  for (const auto& [doubt, patience] : doubts) {
    if (now - doubted_since_.emplace(doubt, now).first->second >= patience)
      give_up(Cause::failed, "{}", doubt);
  }
  return doubts.empty();
}

void Promises::check_now_and_then() {
  if (!checked_at_ || Clock::now() >= *checked_at_ + kCheckInterval) check();
}

// A failover is over between two looks, but the node that caused it is still there to see.
void Promises::check_nodes(Doubts& doubts) {
  const Json answer = client_.get("/v1/nodes");
  for (const Json& node : answer.at("nodes")) {
    const std::string name = node.at("name");
    if (excused_.contains(name) || is_solo(name)) continue;
    if (node.at("state") != "up") {
      doubts[fmt::format("{} is down, and not for patching", name)] = kUnheard;
    } else if (incarnations_.emplace(name, node.at("incarnation")).first->second !=
               node.at("incarnation").get<std::string>()) {
      give_up(Cause::failed, "{} has restarted, and not for patching", name);
    }
  }
}

void Promises::check_customers(Doubts& doubts) {
  for (const Json& customer : sandboxes_in(client_.get("/v1/customers"))) {
    const std::string name = customer.at("name");
    const std::string subject = config::is_border_name(name) ? name : "customer " + name;
    const uint64_t id = customer.at("id");
    const uint64_t resets = customer.at("resets");
    if (customer.at("state") != "serving") {
      doubts[subject + " is not being served"] = kUnheard;
      continue;
    }
    if (customer.at("protected_as_site_allows") != true) doubts[subject + " is not protected"] = kUnprotected;
    uint64_t& known = resets_.emplace(id, resets).first->second;
    if (resets <= known) continue;
    if (resets - known > resets_left_)
      give_up(Cause::failed, "a session of {} was reset; see `perch show peers {}`", subject, name);
    resets_left_ -= resets - known;
    known = resets;
  }
}

}  // namespace perch::cli
