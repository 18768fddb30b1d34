#pragma once

// A VTEP, and the one peer at the far end of its network.

#include "evpn/vtep.h"

namespace perch::evpn {

inline constexpr Ipv4Address kOwnVtep{0xc0000201};
inline constexpr Ipv4Address kLeafVtep{0xc0000214};
inline constexpr Ipv4Address kOtherVtep{0xc0000202};
inline constexpr config::Asn kFabricAsn = 65000;
inline constexpr MacAddress kSandboxMac{{2, 0xaa, 0, 0, 0, 1}};

class ScriptedLeaf final : public runtime::Network {
 public:
  ScriptedLeaf() { vtep.configure(now_, config); }

  void run_for(Duration span) {
    const Time end = now_ + span;
    while (now_ < end) now_ = std::clamp(vtep.poll(now_), now_ + 1us, end);
  }

  void say(Bytes bytes) {
    if (is_open) vtep.on_bytes(now_, runtime::StreamId{attempts}, bytes);
  }

  void hang_up() {
    is_open = false;
    vtep.on_closed(now_, runtime::StreamId{attempts});
  }

  void establish() {
    run_for(1s);
    Buffer messages;
    encode_open(messages, bgp::Open{.asn = kFabricAsn,
                                    .hold_s = 9,
                                    .router_id = kLeafVtep,
                                    .families = {bgp::AfiSafi::evpn},
                                    .four_byte_as = true});
    bgp::encode_keepalive(messages);
    say(messages);
  }

  [[nodiscard]] const bgp::Session& session() const { return vtep.peers().at(kLeafVtep).session(); }

  [[nodiscard]] Time now() const override { return now_; }
  void send(runtime::Socket /*socket*/, std::span<const Datagram> /*datagrams*/) override {}
  runtime::StreamId connect(Endpoint /*to*/) override {
    is_open = true;
    return runtime::StreamId{++attempts};
  }
  void send(runtime::StreamId /*stream*/, Bytes message) override { append(received, message); }
  void close(runtime::StreamId /*stream*/) override { is_open = false; }
  [[nodiscard]] bool is_connected(runtime::StreamId /*stream*/) const override { return accepts; }
  [[nodiscard]] size_t backlog(runtime::StreamId /*stream*/) const override {
    return reads ? 0 : received.size();
  }

  Buffer received;
  uint64_t attempts = 0;
  bool is_open = false;
  bool accepts = true;
  bool reads = true;
  config::Evpn config{.asn = kFabricAsn, .peers = {{kLeafVtep, kFabricAsn}}};
  Vtep vtep{*this, kOwnVtep, "r1", 1};

 private:
  Time now_{1h};
};

}  // namespace perch::evpn
