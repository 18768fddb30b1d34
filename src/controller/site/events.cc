#include "controller/site/events.h"

#include <spdlog/spdlog.h>

namespace perch::controller {
namespace {

constexpr size_t kKept = 20'000;
constexpr size_t kLookBack = 500;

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

void Events::add_pause(const std::string& customer, Duration pause) {
  const auto oldest = recent_.rbegin() + static_cast<ptrdiff_t>(std::min(recent_.size(), kLookBack));
  for (auto event = recent_.rbegin(); event != oldest; ++event) {
    if (event->customer != customer || (event->seat == Seat::shadow && event->kind != "handover")) continue;
    if (event->kind == "moved" && event->seat == Seat::owner) event->pause = pause;
    return;
  }
}

}  // namespace perch::controller
