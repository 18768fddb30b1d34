#pragma once

// Switches that take a while to act on what they have learned, and meanwhile send to the old gate.

#include "outside.h"

namespace perch::sim {

class SlowSwitches {
 public:
  SlowSwitches(const Timeline& timeline, Underlay& underlay) : timeline_(timeline), underlay_(underlay) {}

  void set_lag(Duration lag) { lag_ = lag; }

  // In the underlay's filter, with plain VXLAN. True if it has sent the datagram elsewhere.
  bool diverts(Ipv4Address from, const Datagram& datagram);

 private:
  struct Entry {
    Ipv4Address followed;
    Ipv4Address learned;
    Time learned_at;
  };

  const Timeline& timeline_;
  Underlay& underlay_;
  Duration lag_{};
  std::map<std::tuple<Ipv4Address, std::string, std::string>, Entry> entries_;  // by switch, VNI and MAC
};

}  // namespace perch::sim
