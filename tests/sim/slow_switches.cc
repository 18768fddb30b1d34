#include "slow_switches.h"

namespace perch::sim {
namespace {

// Offsets and sizes in a VXLAN datagram.
constexpr size_t kVni = 4, kVniBytes = 3;
constexpr size_t kDestination = 8, kSource = 14, kMacBytes = 6;

bool is_switch(Ipv4Address address) {
  using enum lab::SwitchRole;
  return address == switch_address(customers) || address == switch_address(reflector_0) ||
         address == switch_address(reflector_1);
}

}  // namespace

bool SlowSwitches::diverts(Ipv4Address from, const Datagram& datagram) {
  const Ipv4Address to = datagram.peer.address;
  if (!is_switch(from) && !is_switch(to)) return false;
  const std::string_view text = text_of(datagram.bytes);
  const std::string vni(text.substr(kVni, kVniBytes));
  const std::string mac(text.substr(is_switch(to) ? kSource : kDestination, kMacBytes));
  const auto catch_up = [this](Entry& entry) {
    if (timeline_.now() >= entry.learned_at + lag_) entry.followed = entry.learned;
  };
  if (is_switch(to)) {
    Entry& entry = entries_.try_emplace({to, vni, mac}, Entry{from, from, timeline_.now()}).first->second;
    catch_up(entry);
    if (std::exchange(entry.learned, from) != from) entry.learned_at = timeline_.now();
    return false;
  }
  const auto found = entries_.find({from, vni, mac});
  if (found == entries_.end() || lag_ == Duration{}) return false;
  catch_up(found->second);
  if (found->second.followed == to || found->second.learned != to) return false;
  underlay_.send({from, kOutsidePort}, {{found->second.followed, kOutsidePort}, datagram.bytes});
  return true;
}

}  // namespace perch::sim
