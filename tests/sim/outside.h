#pragma once

// The lab's customer routers, reflectors and traffic, on a simulated machine that never fails.

#include "bfd_watch.h"
#include "lab/model/config.h"
#include "lab/world/shard.h"
#include "site.h"

namespace perch::sim {

Ipv4Address switch_address(lab::SwitchRole role);

class Outside {
 public:
  // No fault delays a datagram for longer.
  static constexpr Duration kLongestTransit = 200ms;

  Outside(Timeline& timeline, Underlay& underlay, const Site& site, const lab::Plan& plan);

  // For a command; the shard runs straight afterwards.
  lab::Shard& shard() {
    run_at(timeline_.now());
    return shard_;
  }

  [[nodiscard]] const lab::Underlay& addresses() const { return addresses_; }

  // From now on the switches send every frame to every I/O node.
  void stop_learning() { floods_ = true; }

  void on_faults_ended() { bfd_.distrust_until(timeline_.now() + kLongestTransit); }

  // Every session is up with its whole table, every acknowledged change is in effect, and no BFD session can
  // still fail for what happened before the faults ended.
  [[nodiscard]] bool has_recovered() const;

 private:
  class Switch final : public Station {
   public:
    Switch(Outside& outside, lab::SwitchId id) : outside_(outside), id_(id) {}

   private:
    [[nodiscard]] Presence presence() const override { return Presence::refusing; }
    void receive(Endpoint from, uint16_t /*port*/, Buffer datagram) override {
      outside_.bfd_.observe(outside_.timeline_.now(), BfdWatch::Sender::sandbox, datagram);
      outside_.shard().on_datagram(outside_.timeline_.now(), id_, from, datagram);
    }
    void receive(runtime::StreamId /*stream*/, Buffer /*message*/) override {}
    void receive_close(runtime::StreamId /*stream*/, runtime::CloseReason /*reason*/) override {}

    Outside& outside_;
    lab::SwitchId id_;
  };

  void run_at(Time when);

  Timeline& timeline_;
  lab::Underlay addresses_;
  BfdWatch bfd_;
  lab::Shard shard_;
  std::deque<Switch> switches_;
  Time run_at_ = kNever;
  bool floods_ = false;
};

}  // namespace perch::sim
