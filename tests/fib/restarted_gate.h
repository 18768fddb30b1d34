#pragma once

// The first customer of gate.h, for tests that ask where its gate's table leads.

#include <gtest/gtest.h>

#include "gate.h"

namespace perch::fib {

class RestartedGate {
 public:
  explicit RestartedGate(const config::Router& config = config_of(1)) : vrf_(Vrf::create(fib_, config)) {
    vrf_->begin_overlay();
  }
  RestartedGate(const RestartedGate&) = delete;
  // Freeing a table checks that none of it is left.
  ~RestartedGate() {
    vrf_.reset();
    settle();
  }

  Vrf& vrf() { return *vrf_; }

  void settle() {
    while (fib_.poll()) {
    }
  }

  void apply(const Update& update) {
    EXPECT_TRUE(vrf_->apply({}, update));
    settle();
  }

  // With no next hops, it withdraws the route.
  void publish(std::string_view prefix, const std::vector<NextHop>& next_hops, Precedence precedence = {}) {
    if (next_hops.empty()) return apply({.routes = {{test::prefix(prefix), kNoGroup}}});
    const GroupId id{++groups_};
    apply({.groups = {{.id = id, .next_hops = next_hops, .precedence = precedence}},
           .routes = {{test::prefix(prefix), id}}});
  }

  // The IPv4 addresses of the next hops, or "discard" or "none".
  [[nodiscard]] std::string next_hops(std::string_view destination, Vni in = kWest) const {
    const Memory memory = fib_.memory();
    const TableRecord& table =
        memory.at<VrfRecord>(memory.at<CircuitRecord>(vrf_->find_circuit(in)).vrf).table;
    const IpAddress address = test::ip(destination);
    const Ref group = find(memory, table.routes[raw(address.family)], KeyPrefix::of(address).key);
    if (group == 0) return "none";
    const Hop best{memory.at<GroupRecord>(group).best};
    if (best.kind() == Hop::discard) return "discard";
    std::string text;
    for (uint32_t i = 0; i < paths_in(best); ++i) {
      const Ipv4Address next{memory.at<Adjacency>(path_of(memory, best, i).ref()).pe()};
      text += fmt::format("{}{}", i == 0 ? "" : " ", next);
    }
    return text;
  }

 private:
  struct alignas(64) Block {
    std::array<uint8_t, 4 << 20> bytes{};
  };

  std::unique_ptr<Block> block_ = std::make_unique<Block>();
  Fib fib_{block_->bytes, 1};
  std::unique_ptr<Vrf> vrf_;
  uint32_t groups_ = 0;
};

inline NextHop by_router(std::string_view address, Vni circuit) {
  return {NextHop::Kind::neighbour, test::ip(address), circuit};
}

inline NextHop by_pe(std::string_view address, bool is_internet = false) {
  return {NextHop::Kind::backbone, test::ip(address), {}, config::Label{20}, is_internet};
}

}  // namespace perch::fib
