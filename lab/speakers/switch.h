#pragma once

// The lab's side of the VXLAN networks: switches, and the links that hang on them.

#include "lab/model/addresses.h"
#include "tcp/segment.h"
#include "wire/ip_frame.h"
#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::lab {

// A shard has four switches in each site. The first two have the numbers of their reflectors.
enum class SwitchRole : uint8_t { reflector_0, reflector_1, customers, rogue };
inline constexpr size_t kSwitchesPerSite = 4;

constexpr SwitchRole switch_of(PeerIndex peer) {
  return is_reflector(peer) ? static_cast<SwitchRole>(peer) : SwitchRole::customers;
}

struct SwitchId {
  uint32_t site = 0;
  SwitchRole role{};

  static SwitchId from_index(size_t index) {
    return {static_cast<uint32_t>(index / kSwitchesPerSite),
            static_cast<SwitchRole>(index % kSwitchesPerSite)};
  }
  [[nodiscard]] size_t index() const { return site * kSwitchesPerSite + raw(role); }
};

class Switch {
 public:
  static constexpr size_t kBundleBytes = 8900;

  Switch(LoadFraming framing, wire::Batcher::Send send)
      : framing_(framing), batcher_(kBundleBytes, std::move(send)) {}

  MutableBytes add_frame(Endpoint to, Vni vni, size_t size) {
    finish_frame();
    const size_t tagged_size = tag_bytes_of(vni) + size;
    last_circuit_ = vni;
    last_frame_ = framing_ == LoadFraming::bundled ? wire::add_bundled_frame(batcher_, to, vni, tagged_size)
                                                   : wire::add_plain_frame(batcher_, to, vni, tagged_size);
    return last_frame_.last(size);
  }
  void flush() {
    finish_frame();
    batcher_.flush();
  }

 private:
  // A frame gets its tags once its room has been filled.
  void finish_frame() { wire::insert_tags(last_frame_, std::exchange(last_circuit_, {})); }

  LoadFraming framing_;
  wire::Batcher batcher_;
  MutableBytes last_frame_;
  CircuitKey last_circuit_{};
};

// One peer's way to its sandbox. As in any VXLAN network, frames go to the I/O node from which the sandbox's
// MAC was last heard. A peer speaks only when it has been spoken to, so that is always known.
class Link final : public wire::FrameSink, public tcp::SegmentSink {
 public:
  Link(Switch& its_switch, const CustomerPlan& customer, PeerIndex peer)
      : switch_(its_switch), hop_{{vni_of(customer, peer)}, peer_mac(peer), sandbox_mac(customer)} {}
  Link(Switch& its_switch, const wire::Hop& hop) : switch_(its_switch), hop_(hop) {}

  void learn(Endpoint gate) { gate_ = gate; }
  void learn(Endpoint gate, const MacAddress& mac) {
    gate_ = gate;
    hop_.to = mac;
  }
  [[nodiscard]] bool knows_gate() const { return gate_.port != 0; }
  [[nodiscard]] Endpoint gate() const { return gate_; }
  [[nodiscard]] const wire::Hop& hop() const { return hop_; }

  MutableBytes add_frame(wire::Port port, size_t size) override {
    return switch_.add_frame(gate_, port.vni, size);
  }

  MutableBytes add_segment(const tcp::Tuple& tuple, size_t size) override {
    return wire::add_ip_frame(
        *this, hop_, {tuple.local, tuple.remote, wire::Protocol::tcp, 255, wire::kNetworkControl}, size);
  }

 private:
  Switch& switch_;
  wire::Hop hop_;
  Endpoint gate_;
};

}  // namespace perch::lab
