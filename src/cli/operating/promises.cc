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
  tolerated_.erase(node);
  incarnations_.erase(node);
}

bool Promises::check() {
  Doubts doubts;
  check_customers(doubts);  // first, so that the report has the resets that a node's restart has caused
  check_nodes(doubts);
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

void Promises::note_interruptions() {
  note_incidents();
  note_handovers();
}

void Promises::note_pause(const std::string& customer, double pause_s) {
  if (pause_s <= report_.longest_pause_s) return;
  report_.longest_pause_s = pause_s;
  report_.longest_paused = customer;
}

// I/O nodes of 0.2.1 report no `longest_pauses`, and nor does a new leader know those of one that has
// restarted.
void Promises::note_handovers() {
  const auto asked_at = Clock::now();
  Query query{{"kind", "moved"}, {"within_s", std::to_string((asked_at - handovers_read_at_) / 1s + 2)}};
  for (size_t read = 0;; query["skip"] = std::to_string(read)) {
    const Json page = client_.get("/v1/events", query);
    for (const Json& event : page.value("events", Json::array())) {
      ++read;
      if (event.contains("pause_s") && from_seconds(event.at("age_s")) <= Clock::now() - began_at_)
        note_pause(event.at("customer"), event.at("pause_s"));
    }
    if (page.value("earlier", 0) == 0) break;
  }
  handovers_read_at_ = asked_at;
}

void Promises::note_incidents() {
  const Json answer = client_.get("/v1/incidents");
  for (const Json& pause : answer.value("longest_pauses", Json::array())) {
    if (from_seconds(pause.at("age_s")) <= Clock::now() - began_at_)
      note_pause(pause.at("customer"), pause.at("pause_s"));
  }
  for (const Json& incident : answer.value("incidents", Json::array())) {
    if (from_seconds(incident.at("age_s")) > Clock::now() - began_at_) continue;
    for (const Json& victim : incident.at("customers")) {
      if (victim.value("outage_s", 0.0) <= report_.longest_outage_s) continue;
      report_.longest_outage_s = victim.at("outage_s");
      report_.longest_out = victim.at("customer");
    }
  }
}

void Promises::look_back() {
  Doubts ignored;
  if (checked_at_) check_customers(ignored);
  note_interruptions();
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
  reset_counter_.read_events();
  report_.customers = answer.at("customers").size();
  for (const Json& customer : sandboxes_in(answer)) {
    const std::string name = customer.at("name");
    const std::string subject = describe(name);
    if (customer.at("state") != "serving") {
      doubts[subject + " is not being served"] = kUnheard;
      continue;
    }
    if (customer.at("protected_as_site_allows") != true)
      doubts[subject + " is not protected"] = is_recovering_ ? kForEver : kUnprotected;
    if (const auto resets = reset_counter_.take(customer)) {
      note_resets(name, *resets, doubts);
    } else {
      doubts[fmt::format("a session of {} was reset, and its sandbox does not say why", subject)] =
          kUnprotected;
    }
  }
}

void Promises::note_resets(const std::string& customer, const ResetCounter::Resets& resets, Doubts& doubts) {
  if (resets.by_routers != 0) report_.resets_by_routers[customer] += resets.by_routers;
  if (resets.by_operators != 0) report_.resets_by_operators[customer] += resets.by_operators;
  if (resets.others != 0) report_.other_resets[customer] += resets.others;
  if (resets.others > resets_left_)
    doubts[fmt::format("a session of {} was reset; see `perch show peers {}`", describe(customer),
                       customer)] = 0s;
  resets_left_ -= std::min(resets.others, resets_left_);
}

}  // namespace perch::cli
