#include "controller/planning/errands.h"

namespace perch::controller {
namespace {

// Long enough for a host to say that it has freed a copy.
constexpr Duration kPatience = 1s;

}  // namespace

void Errands::start_over() {
  for (const auto& [id, seat] : std::exchange(errands_, {})) {
    if (Customer* customer = cell_.find(id)) customer->errands.erase(seat);
    cell_.to_plan.insert(id);
  }
  needs_rehearsal_ = true;
}

void Errands::poll() {
  if (std::exchange(needs_rehearsal_, false)) hand_out(rehearse_drains(cell_));
  if (errands_.empty() && cell_.now() >= seek_room_at_) make_room_for_one();
  forget_finished();
  release_next();
}

// In turn, so that one for which there is no room holds up nobody. Copies that are on their way out will
// leave room by themselves.
void Errands::make_room_for_one() {
  seek_room_at_ = cell_.now() + kPatience;
  const auto is_settling = [](const auto& entry) {
    return entry.second.in_service() && entry.second.usage.leaving > 0;
  };
  if (std::ranges::any_of(std::as_const(cell_.fleet).nodes(), is_settling)) return;
  auto next = cell_.unsettled.upper_bound(helped_);
  for (size_t n = 0; n < cell_.unsettled.size(); ++n, ++next) {
    if (next == cell_.unsettled.end()) next = cell_.unsettled.begin();
    const Customer& customer = cell_.customers.at(*next);
    if (!waits_for_room(customer, cell_.fleet)) continue;
    helped_ = customer.id;
    return hand_out(rehearse_room_for(customer, cell_));
  }
}

void Errands::tick() {
  forget_finished();
  if (std::ranges::any_of(errands_, [this](SeatOf seat) { return has_begun(seat); }))
    active_at_ = cell_.now();
  if (cell_.now() - active_at_ >= kPatience && (!errands_.empty() || is_any_drain_obstructed())) start_over();

  // Nothing tells the planner when a host has got room.
  const auto next = std::ranges::find_if_not(errands_, [this](SeatOf seat) { return has_begun(seat); });
  if (next != errands_.end()) cell_.to_plan.insert(next->first);
}

void Errands::hand_out(const Forecast& forecast) {
  active_at_ = cell_.now();
  for (const auto& [seat, errand] : forecast.errands) {
    cell_.customers.at(seat.first).errands[seat.second] = errand;
    cell_.to_plan.insert(seat.first);
    errands_.push_back(seat);
  }
  if (errands_.empty()) return;
  cell_.log({.kind = "packing",
             .message = fmt::format("room is short: {} moves in a set order, {} of them to make room",
                                    errands_.size(), forecast.moved_aside)});
}

void Errands::forget_finished() {
  std::erase_if(errands_, [this](SeatOf seat) {
    Customer* customer = cell_.find(seat.first);
    if (customer && !customer->deleted && customer->errand(seat.second)) return false;
    if (customer) customer->errands.erase(seat.second);
    active_at_ = cell_.now();
    return true;
  });
}

void Errands::release_next() {
  const auto next = std::ranges::find_if_not(errands_, [this](SeatOf seat) { return has_begun(seat); });
  if (next == errands_.end()) return;
  Errand& errand = cell_.customers.at(next->first).errands.at(next->second);
  if (!std::exchange(errand.is_due, true)) cell_.to_plan.insert(next->first);
}

bool Errands::has_begun(SeatOf seat) const { return cell_.customers.at(seat.first).move(seat.second); }

bool Errands::is_any_drain_obstructed() const {
  return std::ranges::any_of(std::as_const(cell_.fleet).nodes(), [this](const auto& entry) {
    return entry.second.draining() && std::ranges::any_of(entry.second.customers, [this](CustomerId id) {
             return !cell_.customers.at(id).obstacle.empty();
           });
  });
}

}  // namespace perch::controller
