#pragma once

// An Internet gateway is in service, in each family, while it sends a default route that works. Packets for
// any other follow the default route instead. That drains a gateway, and it leaves a lost one before its
// table has been withdrawn, as a border withdraws the default route first. See journal/internet-access.md.

#include "routing/table.h"

namespace perch::bgp {

class InternetGateways {
 public:
  // Call it when routes may have changed. Returns whether preferred() has.
  bool review(routing::Table& table);

  // Those in service, if the customer's default route leads elsewhere. See ImportRules::preferred_gateways.
  [[nodiscard]] std::span<const Ipv4Address> preferred() const {
    return std::span(in_service_).first(is_default_unused_ ? in_service_.size() : 0);
  }

  template <class Archive>
  void fields(Archive& archive) {
    archive(in_service_, is_default_unused_);
  }

 private:
  std::vector<Ipv4Address> in_service_;  // in order
  bool is_default_unused_ = false;       // in some family, the gateways' is filtered or the VPN has its own
};

}  // namespace perch::bgp
