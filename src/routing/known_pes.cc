#include "routing/known_pes.h"

#include "base/check.h"

namespace perch::routing {
namespace {

constexpr Cost kCostToShiftAnEntry = 1;

}  // namespace

void KnownPes::set_time(Time now) {
  now_ = now;
  if (now < sweep_at_) return;
  sweep_at_ = now + kGraceAfterWithdrawal;
  if (std::erase_if(pes_, [now](const Pe& pe) { return pe.expiry <= now; }) != 0) pes_.shrink_to_fit();
}

Cost KnownPes::add(Ipv4Address address) {
  const auto place = std::ranges::lower_bound(pes_, address, {}, &Pe::address);
  if (place != pes_.end() && place->address == address) {
    place->expiry = kNever;
    return 0;
  }
  const auto shifted = static_cast<size_t>(pes_.end() - place);
  pes_.insert(place, {address});
  return shifted * kCostToShiftAnEntry;
}

void KnownPes::withdraw(Ipv4Address address) {
  const auto place = std::ranges::lower_bound(pes_, address, {}, &Pe::address);
  PERCH_CHECK(place != pes_.end() && place->address == address);
  place->expiry = now_ + kGraceAfterWithdrawal;
}

}  // namespace perch::routing
