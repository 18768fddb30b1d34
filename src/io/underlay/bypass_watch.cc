#include "io/underlay/bypass_watch.h"

#include "base/random.h"
#include "base/reader.h"
#include "io/handover/flooding_switches.h"

namespace perch::io {
namespace {

// Nodes report once a second. Two reports that are this far apart are not of copies of one flooded frame.
constexpr Duration kConfirmAfter = 2500ms;

}  // namespace

void StraySample::note(wire::Port port, const MacAddress& destination) {
  const uint64_t where = mix(salt_ + wire::digest(port));
  slots_[mix(where + load_be<uint32_t>(&destination.octets[2])) % slots_.size()] = Stray{port, destination};
}

void StraySample::report(proto::Report& report) {
  for (std::optional<Stray>& slot : slots_) {
    if (!slot) continue;
    proto::StrayFrames::Frame& frame = *report.mutable_stray_frames()->add_frames();
    frame.set_switch_address(slot->port.via.value);
    frame.set_vni(raw(slot->port.vni));
    frame.set_destination(slot->destination.octets.data(), slot->destination.octets.size());
    slot.reset();
  }
  salt_ = mix(salt_ + 1);
}

bool BypassWatch::Strays::have_lasted() const { return last - first >= kConfirmAfter; }

bool BypassWatch::on_stray(Time now, wire::Port port) {
  Strays& strays = ports_.try_emplace(port, Strays{now, now}).first->second;
  strays.last = now;
  return strays.have_lasted();
}

Time BypassWatch::poll(Time now) {
  std::erase_if(ports_, [now](const auto& entry) { return now >= entry.second.last + kLongestUnicastGap; });
  Time next = kNever;
  for (const auto& [port, strays] : ports_) next = std::min(next, strays.last + kLongestUnicastGap);
  return next;
}

std::optional<Ipv4Address> BypassWatch::bypassing_switch() const {
  for (const auto& [port, strays] : ports_) {
    if (strays.have_lasted()) return port.via;
  }
  return std::nullopt;
}

}  // namespace perch::io
