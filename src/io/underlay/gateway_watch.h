#pragma once

// Finds out which gateway of the core has stopped answering while another has not. Sandboxes are too many to
// ask that often themselves.
//
// The finding is only a hint. A sandbox that is given it asks the gateway itself, and uses the others until
// it has an answer.

#include "config/site.h"
#include "io/underlay/path_probe.h"

namespace perch::io {

// Not that of the path's probes, so that the two kinds of reply are told apart.
inline MacAddress gateway_probe_mac(const std::string& node, Ipv4Address its_switch) {
  return probe_mac(node + " gateways", its_switch);
}

class GatewayWatch {
 public:
  static constexpr Duration kInterval = 100ms;
  static constexpr Duration kRetryInterval = 40ms;
  static constexpr int kProbesUntilSilent = 10;  // counted and not timed, so a stall of this node costs one

  GatewayWatch(std::string node, runtime::Network& network) : node_(std::move(node)), probes_(network) {}

  // Customers' configs all have the site's, and the latest counts.
  void configure(Time now, Revision revision, const config::Core& core);

  // False if the frame is not addressed to these probes.
  [[nodiscard]] bool take_reply(const wire::Frame& frame);

  // Sends the probes that are due. Returns the gateways of which the sandboxes are to be told now.
  std::vector<Ipv4Address> poll(Time now);
  [[nodiscard]] Time next_deadline() const { return probe_at_; }

 private:
  // Word of a silent gateway may be lost, or miss a customer that is being moved. So it is repeated at
  // doubling intervals, until every sandbox must have found out for itself.
  static constexpr int kTimesTold = 8;

  struct Gateway {
    Ipv4Address address;
    std::optional<Ipv4Address> via;  // the switch by which it last answered
    int unanswered = 0;
    int told = 0;
    Time tell_at{};
  };

  [[nodiscard]] static bool is_retried(const Gateway& gateway) {
    return gateway.via && gateway.unanswered > 0 && gateway.unanswered < kProbesUntilSilent;
  }
  void probe(Gateway& gateway);

  std::string node_;
  ProbeSender probes_;
  Revision revision_{};
  Vni vni_{};
  Ipv4Address arp_sender_;
  std::vector<Endpoint> switches_;
  std::vector<Gateway> gateways_;
  Time probe_at_ = kNever;
};

}  // namespace perch::io
