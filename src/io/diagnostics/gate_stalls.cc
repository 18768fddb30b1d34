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
  if (unreported_.size() == kMostUnreported)
    unreported_.erase(
        std::ranges::min_element(unreported_, {}, [](const Stall& each) { return each.to - each.from; }));
  unreported_.push_back(std::move(stall));
  return true;
}

void GateStalls::report(Time now, proto::Report& report) {
  for (const Stall& stall : std::exchange(unreported_, {})) {
    proto::GateStall& entry = *report.add_stalls();
    entry.set_for_ms(whole_ms(stall.to - stall.from));
    entry.set_ended_ms_ago(whole_ms(now - stall.to));
    for (const CustomerId id : stall.customers) entry.add_customers(raw(id));
  }
}

}  // namespace perch::io
