#pragma once

// What one customer makes of a member that is kept from its core.
//
// The Fabric waits for a busy peer for longer than BFD does (fabric_busy.cc). So for a customer with BFD, a
// peer counts as silent once it has stalled for most of the silence that BFD allows, unless its substitute
// has stalled lately too. Then the site is short of CPU, and a failover would only move the load and add to
// it. To the rules of ownership, this is a pause like any other.

#include "node/fabric.h"

namespace perch::node {

class StarvationWatch final : public ownership::Peers {
 public:
  explicit StarvationWatch(Fabric& fabric) : fabric_(fabric) {}

  // How long a member may stall.
  static constexpr Duration patience(Duration bfd_silence) {
    return std::max(bfd_silence, ownership::kShortestBfdSilence) / 3 * 2;
  }

  // `members` are the peers that this node watches for the customer. All but the `bystanders` can replace
  // each other. Returns when to call it again. A node that does not doubt busy peers must also call it after
  // Fabric::take_stall().
  Time poll(Time now, Duration bfd_silence, std::span<const Watch> members,
            std::span<const Incarnation> bystanders = {});

  [[nodiscard]] ownership::Liveness liveness(Incarnation peer) const override;
  [[nodiscard]] Duration observed_silence(Incarnation peer) const override;

  void send(const ownership::Process& to, CustomerId customer, const ownership::Signal& signal) override {
    fabric_.send(to, customer, signal);
  }
  [[nodiscard]] Duration silence(Incarnation peer) const override { return fabric_.silence(peer); }
  [[nodiscard]] ownership::Loss loss(Incarnation peer) const override { return fabric_.loss(peer); }
  void note_false_alarm(Incarnation peer) override { fabric_.note_false_alarm(peer); }
  [[nodiscard]] Duration stamp_age(Incarnation peer) const override { return fabric_.stamp_age(peer); }
  [[nodiscard]] Duration stretched(Duration time) const override { return fabric_.stretched(time); }
  [[nodiscard]] bool has_answered(Incarnation peer, Time until) const override {
    return fabric_.has_answered(peer, until);
  }

 private:
  [[nodiscard]] bool has_given_up(Incarnation peer) const {
    return peer == given_up_ && fabric_.has_stalled(peer);
  }

  Fabric& fabric_;
  Incarnation given_up_{};  // until it has caught up
};

}  // namespace perch::node
