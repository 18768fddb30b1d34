#pragma once

// Customers' hosts and routers that have lately spoken behind a switch where too few answer probes. The
// config need not name them. The leader has every node probe those that one node reports.

#include <map>
#include <set>

#include "io/underlay/path_probe.h"

namespace perch::io {

class HeardNeighbours {
 public:
  // Returns whether that is news. A customer has one place for each switch, so it crowds out no other. A
  // wider circuit takes the place of a narrower.
  bool note(Time now, const ProbeTarget& neighbour) {
    std::vector<Entry>& entries = by_switch_[neighbour.its_switch.address];
    const auto is_its = [&](const Entry& entry) { return entry.neighbour.customer == neighbour.customer; };
    auto place = std::ranges::find_if(entries, is_its);
    if (place == entries.end() && entries.size() >= kMostEach)
      place = std::ranges::min_element(entries, {}, [](const Entry& entry) { return entry.neighbour.mtu; });
    if (place != entries.end()) {
      if (place->neighbour.mtu >= neighbour.mtu) return false;
      entries.erase(place);
    }
    entries.push_back({neighbour, now + kKeptFor});
    expire_at_ = std::min(expire_at_, now + kKeptFor);
    return true;
  }

  // Adds the switches at which one is forgotten to `changed`.
  void expire(Time now, std::set<Ipv4Address>& changed) {
    if (now < expire_at_) return;
    for (auto& [address, entries] : by_switch_) {
      if (std::erase_if(entries, [now](const Entry& entry) { return now >= entry.until; }) > 0)
        changed.insert(address);
    }
    std::erase_if(by_switch_, [](const auto& entry) { return entry.second.empty(); });
    expire_at_ = by_switch_.empty() ? kNever : now + 1s;
  }

  void add_switches(std::set<Ipv4Address>& switches) const {
    for (const auto& [address, entries] : by_switch_) switches.insert(address);
  }

  void for_each(Ipv4Address its_switch, auto visit) const {
    if (!by_switch_.contains(its_switch)) return;
    for (const Entry& entry : by_switch_.at(its_switch)) visit(entry.neighbour);
  }

 private:
  static constexpr size_t kMostEach = 4;
  static constexpr Duration kKeptFor = 10s;  // by then it has been probed, and is a witness or none

  struct Entry {
    ProbeTarget neighbour;
    Time until{};
  };

  std::map<Ipv4Address, std::vector<Entry>> by_switch_;
  Time expire_at_ = kNever;
};

}  // namespace perch::io
