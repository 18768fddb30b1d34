#include "io/underlay/gateway_watch.h"

#include <spdlog/spdlog.h>

namespace perch::io {
namespace {

// Word of a silent gateway may be lost, or miss a customer that is being moved. So it is repeated at growing
// intervals, until every sandbox must have found out for itself.
constexpr std::array<Duration, 4> kTellGaps{250ms, 1s, 4s, 8s};

}  // namespace

void GatewayWatch::configure(Revision revision, const config::Core& core) {
  if (revision <= revision_) return;
  revision_ = revision;
  gateways_.assign(core.gateways.begin(), core.gateways.end());
}

void GatewayWatch::set_ways(const std::map<Ipv4Address, int>& ways) {
  std::erase_if(silent_, [&](const auto& entry) {
    const auto found = ways.find(entry.first);
    const bool is_back = found != ways.end() && found->second > 0;
    if (is_back && entry.second.told > 0) spdlog::info("event=gateway_up gateway={}", entry.first);
    return is_back || found == ways.end();
  });
  hears_a_gateway_ = false;
  for (const auto& [router, count] : ways) {
    if (count == 0) silent_.try_emplace(router);
    hears_a_gateway_ |= count > 0 && std::ranges::count(gateways_, router) > 0;
  }
}

std::vector<Ipv4Address> GatewayWatch::poll(Time now) {
  std::vector<Ipv4Address> due;
  if (!hears_a_gateway_) return due;  // flows would have nowhere else to go
  for (auto& [router, silence] : silent_) {
    if (now < silence.tell_at || std::ranges::count(gateways_, router) == 0) continue;
    if (silence.told == 0) spdlog::warn("event=gateway_down gateway={}", router);
    silence.tell_at = silence.told < std::ssize(kTellGaps) ? now + kTellGaps.at(silence.told) : kNever;
    ++silence.told;
    due.push_back(router);
  }
  return due;
}

}  // namespace perch::io
