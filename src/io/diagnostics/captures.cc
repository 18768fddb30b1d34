#include "io/diagnostics/captures.h"

namespace perch::io {

bool Captures::keep(Time now, Customer& customer) {
  if (!customer.capture) {
    if (captured_.size() == kMost) return false;
    customer.capture = std::make_unique<Capture>(now);
    customer.inspect_frames(now);
    captured_.push_back(&customer);
  }
  customer.capture->renew(now);
  return true;
}

nlohmann::json Captures::read(Time now, const Customer& customer, const proto::Query& query) {
  const nlohmann::json from = node::arguments_of(query)["from"];
  return customer.capture->read(
      now, from.is_number_unsigned() ? std::optional(from.get<uint64_t>()) : std::nullopt);
}

Time Captures::poll(Time now) {
  Time next = kNever;
  std::erase_if(captured_, [&](Customer* customer) {
    if (now >= customer->capture->ends_at()) customer->capture.reset();
    if (customer->capture) next = std::min(next, customer->capture->ends_at());
    return !customer->capture;
  });
  return next;
}

}  // namespace perch::io
