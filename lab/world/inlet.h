#pragma once

// Sorts the frames that reach a shard's switches: data packets to be checked, and the rest to their peers.

#include "lab/traffic/traffic.h"
#include "lab/world/core_router.h"

namespace perch::lab {

struct Delivery {
  Time now{};
  Time arrived{};
  SwitchId at;
  Endpoint from;
};

class Inlet {
 public:
  // Of the gates that frames come from. A Lane may not tell its customers at once.
  enum class Learning : uint8_t { at_once, deferred };

  Inlet(const Plan& plan, const std::vector<Customer*>& customers, std::deque<CoreRouter>& core_routers,
        Traffic& traffic, Recorder& recorder, Learning learning = Learning::at_once);

  void on_datagram(const Delivery& delivery, Bytes datagram);
  void learn_deferred();

 private:
  struct Source {
    Customer* customer = nullptr;
    PeerIndex peer = 0;
    Delivery delivery;
  };

  void learn(Customer& customer, PeerIndex peer, const Delivery& delivery, const wire::EthernetFrame& frame);
  void on_circuit_frame(const Delivery& delivery, Exit circuit, const wire::EthernetFrame& frame);
  void on_core_frame(const Delivery& delivery, const wire::EthernetFrame& frame);
  void on_frame_for_asbr(Time now, SwitchId at, const wire::EthernetFrame& frame);
  void on_labelled(Time now, SwitchId at, const wire::IpPacket& outer, Bytes labelled);
  [[nodiscard]] CustomerIndex user_of_label(const CustomerPlan& labelled_for, Ipv4Address sender) const;
  void send_over_backbone(PeerIndex reflector, CustomerIndex to, const wire::IpPacket& packet);
  void on_backbone_frame(const Delivery& delivery, Bytes bytes);
  [[nodiscard]] Customer* any_customer_in(uint32_t site) const;
  [[nodiscard]] Customer* customer_at(uint32_t site, Ipv4Address address) const;
  [[nodiscard]] Customer* sender_of(const wire::EthernetFrame& frame) const;

  const Plan& plan_;
  const std::vector<Customer*>& customers_;
  std::deque<CoreRouter>& core_routers_;
  Traffic& traffic_;
  Recorder& recorder_;
  Learning learning_;
  std::vector<Source> deferred_;
  std::vector<std::vector<Exit>> circuits_;  // by site and number_of_circuit()
  Buffer untagged_bytes_;
};

}  // namespace perch::lab
