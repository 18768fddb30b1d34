#include "controller/site/term_pace.h"

namespace perch::controller {
namespace {

// A term that takes longer waits for a large table or for another node, and must not hold up the rest.
constexpr Duration kLongestTurn = 250ms;
constexpr Duration kLongestTurnOfHosts = 20ms;

}  // namespace

size_t TermPace::room_in(Lane& lane, const Node* node) {
  if (node != nullptr && node->has_late_packets) lane.window = 1;
  return lane.window - std::min(lane.window, lane.starting.size());
}

bool TermPace::take_turn(Time now, const Customer& customer, const Members& next, const Fleet& fleet) {
  std::vector names{&next.gate.node};
  const Members& running = *customer.running();
  if (next.standby && next.standby != running.standby && next.standby != running.gate)
    names.push_back(&next.standby->node);
  const bool is_of_hosts = names.size() == 1 && next.gate == running.gate;
  for (const std::string* name : names) {
    Lane& lane = lanes_[{*name, is_of_hosts}];
    if (lane.starting.contains(customer.id) || room_in(lane, fleet.find(*name)) > 0) continue;
    if (lane.places.emplace(customer.id, -customer.weight()).second)
      lane.line.emplace(-customer.weight(), customer.id);
    return false;
  }
  for (const std::string* name : names) lanes_[{*name, is_of_hosts}].starting.emplace(customer.id, now);
  return true;
}

void TermPace::end_turn(CustomerId id, const Fleet& fleet, std::set<CustomerId>& to_plan) {
  for (auto& [key, lane] : lanes_) {
    if (lane.starting.erase(id) == 0) continue;
    lane.window += lane.line.empty() ? 0 : 1;
    call_next(lane, fleet.find(key.first), to_plan);
  }
}

void TermPace::tick(Time now, const Fleet& fleet, std::set<CustomerId>& to_plan) {
  std::erase_if(lanes_,
                [](const auto& entry) { return entry.second.starting.empty() && entry.second.line.empty(); });
  for (auto& [key, lane] : lanes_) {
    const Duration turn = key.second ? kLongestTurnOfHosts : kLongestTurn;
    std::erase_if(lane.starting, [&](const auto& entry) { return now >= entry.second + turn; });
    call_next(lane, fleet.find(key.first), to_plan);
  }
}

void TermPace::call_next(Lane& lane, const Node* node, std::set<CustomerId>& to_plan) {
  for (size_t room = room_in(lane, node); room > 0 && !lane.line.empty(); --room) {
    const CustomerId id = lane.line.extract(lane.line.begin()).value().second;
    lane.places.erase(id);
    to_plan.insert(id);
  }
}

}  // namespace perch::controller
