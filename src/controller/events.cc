#include "controller/events.h"

#include <spdlog/spdlog.h>

namespace perch::controller {
namespace {

constexpr size_t kKept = 1000;

}  // namespace

void Events::add(Time now, Event event) {
  spdlog::info("event={}{}{} detail=\"{}\"", event.kind, event.customer.empty() ? "" : " customer=",
               event.customer, event.message);
  event.sequence = ++last_;
  event.at = now;
  if (recent_.size() == kKept) recent_.pop_front();
  recent_.push_back(std::move(event));
}

}  // namespace perch::controller
