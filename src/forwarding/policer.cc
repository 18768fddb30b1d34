#include "forwarding/policer.h"

#include "fib/policer.h"
#include "wire/ecn.h"

namespace perch::forwarding {

Rate rate_of(uint32_t kbps, Duration waited) {
  return {fib::bytes_per_s(kbps), Duration(fib::kRateBurst), waited};
}

Policer::Verdict Policer::take(Time now, Duration waited, const SoldRate& sold, size_t frame_bytes,
                               uint8_t& traffic_class) {
  const Rate rate = rate_of(sold.kbps, waited);
  if (sold.is_in_class(traffic_class)) {
    if (sold.priority_kbps != 0 && priority.take(now, rate_of(sold.priority_kbps, waited), frame_bytes)) {
      all.charge(now, rate, frame_bytes);
      return Verdict::priority;
    }
    traffic_class = wire::with_ecn(0, wire::ecn_of(traffic_class));
  }
  return all.take(now, rate, frame_bytes) ? Verdict::ordinary : Verdict::drop;
}

uint8_t class_for_tunnel(const SoldRate& sold, Policer::Verdict verdict, uint8_t traffic_class) {
  const wire::Ecn ecn = wire::ecn_of(traffic_class);
  if (verdict == Policer::Verdict::priority) return wire::with_ecn(fib::kExpeditedForwarding, ecn);
  const bool is_unsold = sold.priority_dscps != 0 && traffic_class >= fib::kVoicePrecedence;
  return is_unsold ? wire::with_ecn(0, ecn) : traffic_class;
}

}  // namespace perch::forwarding
