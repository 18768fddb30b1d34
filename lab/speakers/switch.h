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

  // A way that needs no batch. It is offered each plain datagram first, and says whether it has taken it.
  struct Shortcut {
    std::function<bool(Endpoint to, Bytes datagram)> take;
    std::function<void()> flush;
  };

  Switch(LoadFraming framing, wire::Batcher::Send send, Shortcut shortcut = {})
      : framing_(framing), batcher_(kBundleBytes, std::move(send)), shortcut_(std::move(shortcut)) {}

  MutableBytes add_frame(Endpoint to, Vni vni, size_t size) {
    finish_frame();
    last_circuit_ = vni;
    last_frame_ = add_room(to, vni, tag_bytes_of(vni) + size);
    return last_frame_.last(size);
  }
  void flush() {
    finish_frame();
    if (shortcut_.flush) shortcut_.flush();
    batcher_.flush();
  }

 private:
  MutableBytes add_room(Endpoint to, Vni vni, size_t size) {
    if (framing_ == LoadFraming::bundled) return wire::add_bundled_frame(batcher_, to, vni, size);
    if (!shortcut_.take) return wire::add_plain_frame(batcher_, to, vni, size);
    unsent_ = {to, Bytes(scratch_).first(wire::kVxlanHeaderBytes + size)};
    Writer out(scratch_);
    wire::write_vxlan(out, vni);
    return out.extend(size);
  }

  // A frame gets its tags once its room has been filled.
  void finish_frame() {
    wire::insert_tags(last_frame_, std::exchange(last_circuit_, {}));
    const Bytes datagram = std::exchange(unsent_.bytes, {});
    if (!datagram.empty() && !shortcut_.take(unsent_.peer, datagram))
      std::ranges::copy(datagram, batcher_.add_datagram(unsent_.peer, datagram.size()).begin());
  }

  LoadFraming framing_;
  wire::Batcher batcher_;
  MutableBytes last_frame_;
  CircuitKey last_circuit_{};
  Shortcut shortcut_;
  Datagram unsent_;  // in `scratch_`
  std::array<uint8_t, wire::kVxlanHeaderBytes + wire::kMaxFrameBytes> scratch_{};
};

using Switches = std::vector<std::shared_ptr<Switch>>;  // by SwitchId::index(); neighbours may be one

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
  void speak_as(const MacAddress& mac) { hop_.from = mac; }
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
