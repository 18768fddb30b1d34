#include "io/diagnostics/gate_stalls.h"

#include "ownership/timing.h"

namespace perch::io {
namespace {

constexpr size_t kMostUnreported = 16;

uint32_t whole_ms(Duration time) { return static_cast<uint32_t>(std::min<Duration>(time, 24h) / 1ms); }

}  // namespace

bool GateStalls::note(Time now, Time served_until, const GatesSince& gates_since) {
  if (now - served_until < ownership::kDownAfter) return false;
  Stall stall{served_until, now, gates_since(served_until)};
  if (stall.customers.empty()) return false;
  add(std::move(stall));
  return true;
}

// Customers that were cut off and came back together share an entry, which has the time common to them.
bool GateStalls::note(Time now, CustomerId customer, bool is_cut_off) {
  if (is_cut_off) {
    cut_off_since_.try_emplace(customer, now);
    return false;
  }
  const auto since = cut_off_since_.extract(customer);
  if (!since || now - since.mapped() < ownership::kDownAfter) return false;
  const auto is_alike = [&](const Stall& each) {
    return each.was_cut_off && abs(since.mapped() - each.from) + (now - each.to) < ownership::kDownAfter / 2;
  };
  if (const auto alike = std::ranges::find_if(unreported_, is_alike); alike != unreported_.end()) {
    alike->from = std::max(alike->from, since.mapped());
    alike->customers.push_back(customer);
  } else {
    add({since.mapped(), now, {customer}, /*was_cut_off=*/true});
  }
  return true;
}

void GateStalls::add(Stall stall) {
  if (unreported_.size() == kMostUnreported)
    unreported_.erase(
        std::ranges::min_element(unreported_, {}, [](const Stall& each) { return each.to - each.from; }));
  unreported_.push_back(std::move(stall));
}

void GateStalls::report(Time now, proto::Report& report) {
  for (const Stall& stall : std::exchange(unreported_, {})) {
    proto::GateStall& entry = *report.add_stalls();
    entry.set_for_ms(whole_ms(stall.to - stall.from));
    entry.set_ended_ms_ago(whole_ms(now - stall.to));
    entry.set_was_cut_off(stall.was_cut_off);
    for (const CustomerId id : stall.customers) entry.add_customers(raw(id));
  }
}

}  // namespace perch::io
