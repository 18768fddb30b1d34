#pragma once

// A leaf that suppresses ARP swallows a station's announcements, and sends an EVPN route in their place. This
// passes such news to the sandboxes that it concerns, so that they follow a station that has moved.

#include "io/datapath/classifier.h"
#include "io/datapath/dispatcher.h"
#include "io/handover/evpn_routes.h"
#include "io/underlay/reachability.h"

namespace perch::io {

class StationHints {
 public:
  StationHints(const Classifier& classifier, Dispatcher& dispatcher, const Reachability& reachability)
      : classifier_(classifier), dispatcher_(dispatcher), reachability_(reachability) {}

  void pass_on(Time now, EvpnRoutes& routes);

 private:
  void tell_core(Time now, const evpn::Sighting& sighting);
  void tell_trunk(Time now, const evpn::Sighting& sighting);
  void tell(Time now, Customer& customer, const Circuit& circuit, Ipv4Address leaf, Bytes hint);

  const Classifier& classifier_;
  Dispatcher& dispatcher_;
  const Reachability& reachability_;
  absl::flat_hash_map<Ipv4Address, TokenBucket> of_core_routers_;
  absl::flat_hash_map<uint32_t, TokenBucket> of_trunks_;  // by VNI
};

}  // namespace perch::io
