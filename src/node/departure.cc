#include "node/departure.h"

#include <spdlog/spdlog.h>

namespace perch::node {
namespace {

constexpr Duration kLeaderless = 5s;  // outlasts an election
constexpr Duration kBlockedForGood = 3s;

}  // namespace

void Departure::on_lead(Time now, proto::Lead::Drain drain) {
  led_at_ = now;
  if (drain != proto::Lead::DRAIN_BLOCKED) hopeful_at_ = now;
  if (drain == proto::Lead::DRAIN_DONE) end("drained");
  if (now - hopeful_at_ >= kBlockedForGood) end("drain_blocked");
}

void Departure::poll(Time now) {
  if (now - led_at_ >= kLeaderless) end("no_leader");
}

void Departure::end(std::string_view cause) {
  if (std::exchange(over_, true)) return;
  spdlog::log(cause == "drained" ? spdlog::level::info : spdlog::level::warn, "event=left cause={}", cause);
}

}  // namespace perch::node
