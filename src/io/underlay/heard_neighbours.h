#pragma once

// Customers' hosts and routers that have lately spoken behind a switch where too few answer probes. The
// config need not name them. The leader has every node probe those that one node reports.

#include <map>

#include "io/underlay/path_probe.h"

namespace perch::io {

class HeardNeighbours {
 public:
  // Returns whether that is news. A customer has one place for each switch, so it crowds out no other.
  bool note(Time now, const ProbeTarget& neighbour) {
    std::vector<Entry>& entries = by_switch_[neighbour.its_switch.address];
    const auto is_its = [&](const Entry& entry) { return entry.neighbour.customer == neighbour.customer; };
    if (entries.size() >= kMostEach || std::ranges::any_of(entries, is_its)) return false;
    entries.push_back({neighbour, now + kKeptFor});
    expire_at_ = std::min(expire_at_, now + kKeptFor);
    return true;
  }

  // Returns whether any was forgotten.
  bool expire(Time now) {
    if (now < expire_at_) return false;
    size_t forgotten = 0;
    for (auto& [address, entries] : by_switch_)
      forgotten += std::erase_if(entries, [now](const Entry& entry) { return now >= entry.until; });
    std::erase_if(by_switch_, [](const auto& entry) { return entry.second.empty(); });
    expire_at_ = by_switch_.empty() ? kNever : now + 1s;
    return forgotten > 0;
  }

  void for_each(auto visit) const {
    for (const auto& [address, entries] : by_switch_) {
      for (const Entry& entry : entries) visit(entry.neighbour);
    }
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
