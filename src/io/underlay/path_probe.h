#pragma once

// The frames with which an I/O node tests its path to a switch. Each has a sender address, or it would look
// like duplicate address detection, and that address is no station's: see wire/arp_sender.h for an ARP
// request, while a neighbour solicitation (RFC 4861) comes from the link-local address of the probe's own
// MAC.

#include "proto/control.pb.h"
#include "runtime/node.h"
#include "wire/ethernet.h"
#include "wire/frame.h"
#include "wire/neighbour_reply.h"
#include "wire/session_digest.h"

namespace perch::io {

// A router behind a switch.
struct ProbeTarget {
  Endpoint its_switch;
  Vni vni{};
  IpAddress router;
  size_t mtu = 0;         // of the circuit, and its tags
  CustomerId customer{};  // none for a router of the core
  Ipv4Address arp_sender{};

  // Names the router to another node.
  [[nodiscard]] uint32_t digest() const { return wire::session_digest(vni, router, 0, 0); }
  bool operator==(const ProbeTarget&) const = default;
};

ProbeTarget target_of(Ipv4Address its_switch, const proto::Switch::Router& router);

// The first two bytes of every probe's source address, which is a locally administered one.
inline constexpr uint16_t kProbeMacPrefix = 0x0e50;

// Each pair has its own, so a bridge behind two switches never sees one address on two ports.
MacAddress probe_mac(std::string_view node, Ipv4Address its_switch);

// The last four bits of that address are a number; see probed_router.h.
inline constexpr uint8_t kProbeAddresses = 8;
inline uint8_t number_of_probe_mac(const MacAddress& mac) { return mac.octets.back() & 0xf; }
inline MacAddress numbered_probe_mac(MacAddress mac, uint8_t number) {
  mac.octets.back() = static_cast<uint8_t>((mac.octets.back() & 0xf0) | number);
  return mac;
}

// A reply does not show the size of its probe, so padded probes come from two more addresses. Flood probes
// share the second, as their replies go elsewhere.
inline constexpr uint8_t kPaddedProbeAddress = kProbeAddresses;
inline constexpr uint8_t kLongerProbeAddress = kProbeAddresses + 1;
inline constexpr size_t kSmallestProbedMtu = 576;  // a router that answers no probe this long tells nothing

inline bool has_probe_destination(Bytes frame) {
  return frame.size() >= wire::kEthernetHeaderBytes && load_be<uint16_t>(frame.data()) == kProbeMacPrefix;
}

struct UnsentProbe {
  Endpoint to;
  Buffer bytes;
  uint8_t flow_port = 0;
};

// Leaves the list empty.
void send_all(runtime::Network& network, std::vector<UnsentProbe>& probes);

// Sends plain VXLAN, which every switch takes, even one that takes bundles too.
class ProbeSender {
 public:
  explicit ProbeSender(runtime::Network& network) : network_(network) {}

  // At the next flush(); by broadcast unless `to` is given.
  void send(const ProbeTarget& target, MacAddress from, MacAddress reply_to,
            std::optional<MacAddress> to = {}, std::optional<uint8_t> flow_port = {});
  void flush();

  // At once, in a frame as long as that of an IP packet of `mtu` bytes.
  void send_padded(const ProbeTarget& target, MacAddress from, std::optional<MacAddress> to, size_t mtu,
                   uint8_t flow_port);

  [[nodiscard]] uint64_t sent() const { return sent_; }

 private:
  runtime::Network& network_;
  std::vector<UnsentProbe> unsent_;
  uint64_t flushes_ = 0;
  uint64_t sent_ = 0;
};

// The address of whoever sent this ARP or neighbour discovery message of any kind, if it shows one.
std::optional<IpAddress> sender_of(const wire::EthernetFrame& frame);

// Asks the sandbox for its own address, as if from behind that switch. The switch learns from the answer
// where the sandbox is.
Buffer make_prompt(const IpAddress& own_address, MacAddress from);

}  // namespace perch::io
