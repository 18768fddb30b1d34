#include "cli/operating/promises.h"

#include "cli/output.h"
#include "config/borders.h"

namespace perch::cli {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kUnheard = 2s;
constexpr Duration kUnprotected = 5s;
constexpr Duration kForEver = Duration::max();

std::string describe(const std::string& name) {
  return config::is_border_name(name) ? name : "customer " + name;
}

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
  if (doubts.empty()) is_recovering_ = false;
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
    const bool is_tolerated = tolerated_.contains(name);
    if (node.at("state") != "up") {
      doubts[fmt::format("{} is down, and not for patching", name)] = is_tolerated ? kForEver : kUnheard;
      is_recovering_ |= is_tolerated;
    } else if (is_tolerated) {
      const std::string before =
          std::exchange(incarnations_[name], node.at("incarnation").get<std::string>());
      is_recovering_ |= !before.empty() && before != incarnations_[name];
    } else if (incarnations_.emplace(name, node.at("incarnation")).first->second !=
               node.at("incarnation").get<std::string>()) {
      give_up(Cause::failed, "{} has restarted, and not for patching", name);
    }
  }
}

void Promises::check_customers(Doubts& doubts) {
  const Json answer = client_.get("/v1/customers");
  report_.customers = answer.at("customers").size();
  for (const Json& customer : sandboxes_in(answer)) {
    const std::string name = customer.at("name");
    const std::string subject = describe(name);
    const uint64_t id = customer.at("id");
    const uint64_t resets = customer.at("resets");
    if (customer.at("state") != "serving") {
      doubts[subject + " is not being served"] = kUnheard;
      continue;
    }
    if (customer.at("protected_as_site_allows") != true)
      doubts[subject + " is not protected"] = is_recovering_ ? kForEver : kUnprotected;
    const double pause_s = customer.value("pause_s", 0.0);
    Seen& seen = seen_.try_emplace(id, Seen{resets, pause_s, Clock::now()}).first->second;
    if (std::exchange(seen.pause_s, pause_s) != pause_s && pause_s > report_.longest_pause_s) {
      report_.longest_pause_s = pause_s;
      report_.longest_paused = name;
    }
    if (resets <= seen.resets) continue;
    const std::optional<bool> were_chosen = were_chosen_by_routers(name, seen.first_at);
    if (!were_chosen) {
      doubts[fmt::format("a session of {} was reset, and its sandbox does not say why", subject)] =
          kUnprotected;
      continue;
    }
    if (*were_chosen) {
      report_.resets_by_routers[name] += resets - seen.resets;
    } else {
      put_up_with_resets(name, resets - seen.resets);
    }
    seen.resets = resets;
  }
}

void Promises::put_up_with_resets(const std::string& customer, uint64_t resets) {
  if (resets > resets_left_)
    give_up(Cause::failed, "a session of {} was reset; see `perch show peers {}`", describe(customer),
            customer);
  resets_left_ -= resets;
  report_.other_resets[customer] += resets;
}

// Nothing if the customer has been deleted, or has moved, since it was listed. The next listing shows which.
std::optional<bool> Promises::were_chosen_by_routers(const std::string& customer, Clock::time_point since) {
  Json peers;
  try {
    peers = client_.get(customer_path(customer) + "/show/peers").at("peers");
  } catch (const Failure&) {
    return std::nullopt;
  }
  return std::ranges::none_of(peers, [&](const Json& peer) {
    return peer.contains("unexplained_reset_s") &&
           peer.at("unexplained_reset_s") <= to_seconds(Clock::now() - since);
  });
}

}  // namespace perch::cli
