#include "controller/events.h"

#include <spdlog/spdlog.h>

namespace perch::controller {
namespace {

constexpr size_t kKept = 20'000;

}  // namespace

void Events::add(Time now, Event event) {
  std::string figures = event.cause.empty() ? "" : fmt::format(" cause=\"{}\"", event.cause);
  if (event.duration) figures += fmt::format(" duration_ms={:.1f}", to_millis(*event.duration));
  spdlog::info("event={}{}{} detail=\"{}\"{}", event.kind,
               event.customer.empty() ? "" : " customer=", event.customer, event.message, figures);
  event.sequence = ++last_;
  event.at = now;
  if (recent_.size() == kKept) recent_.pop_front();
  recent_.push_back(std::move(event));
}

}  // namespace perch::controller
