#pragma once

// The switches that send customers' frames to other I/O nodes than their gates, and the nodes that get those
// frames. A gate finds the fault (io/underlay/bypass_watch.h), but only the leader hears where the frames go.

#include "controller/site/customer.h"

namespace perch::controller {

class Bypasses {
 public:
  // From the customer's present gate.
  void on_gate_report(const Customer& customer, const proto::GateReport& report);
  void on_stray_frames(const Node& node, const proto::StrayFrames& strays);
  void forget(CustomerId id);
  [[nodiscard]] bool empty() const { return by_switch_.empty(); }

  // The customers whose frames a switch sends to the node, or may, if no node is yet known to get them.
  [[nodiscard]] std::map<CustomerId, Ipv4Address> toward(const Node& node) const;

 private:
  struct Bypass {
    std::map<CustomerId, MacAddress> customers;
    std::set<std::string> receivers;
  };

  std::map<Ipv4Address, Bypass> by_switch_;
};

}  // namespace perch::controller
