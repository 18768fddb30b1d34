#pragma once

// Some of the customers, with both ends of each: its routers, and the reflectors as it knows them. So one
// clock times every packet and every route, and shards share nothing but the backbone. A shard has no socket,
// thread or clock of its own. Its commands are described in world.h.

#include "lab/traffic/churn.h"
#include "lab/traffic/floods.h"
#include "lab/world/lane.h"

namespace perch::lab {

class Shard {
 public:
  using Send = std::function<void(SwitchId from, std::span<const Datagram>)>;
  using Shortcuts = std::function<Switch::Shortcut(SwitchId from)>;

  Shard(const Plan& plan, Underlay underlay, uint32_t number, const Send& send,
        const Shortcuts& shortcuts = {});

  // The time that it `waited` in the lab's own socket is not held against Perch.
  void on_datagram(Time now, SwitchId at, Endpoint from, Bytes datagram, Duration waited = {}) {
    inlet_.on_datagram({now, now - waited, at, from}, datagram);
  }

  Inlet& inlet() { return inlet_; }

  // Before the load starts. The lanes then have all of it, and their caller polls them, but not during any
  // call of the shard's.
  void add_lane(uint32_t number, const Shortcuts& shortcuts);
  std::deque<Lane>& lanes() { return lanes_; }

  // Does one slice of work and sends its frames. Returns a time not later than now if there is more.
  Time poll(Time now);

  [[nodiscard]] Progress progress() const;
  [[nodiscard]] bool is_loading() const { return loading_; }
  void start_load(Time zero);
  void compare_with(const RelayStalls& relay);
  void begin_window(Time from);
  void stop_load(Time now);
  [[nodiscard]] Record finish(Time now);

  // These take the shard's own customers.
  void probe(CustomerIndex customer, bool on) { traffic_.probe(*customers_[customer], on); }
  void flap(CustomerIndex customer, double share, Time back_at = {}) {
    churn_.flap(*customers_[customer], share, back_at);
  }
  void flood(Time now, CustomerIndex customer, FloodKind kind, uint64_t pps);
  void on_restart(Time now, CustomerIndex customer) {
    if (customer < customers_.size()) customers_[customer]->on_restart(now);  // or else it is a border
  }
  ConfigWatch& config_of(CustomerIndex customer) { return customers_[customer]->config(); }

  // This takes any, as the others' shares of the load change.
  void set_present(Time now, CustomerIndex customer, bool present);
  void set_running(Time now, NodeName node, Running state);

  LabFaults& faults() { return recorder_.lab(); }

 private:
  void add_switches(uint32_t site, const ShardSwitches& switches, const Send& send,
                    const Shortcuts& shortcuts);
  void flush();
  void share_load(Time now);
  // This shard's part of one site's worth for each site, and those that are to take it.
  [[nodiscard]] std::pair<double, Lottery> share_of(double CustomerPlan::*share) const;

  const Plan& plan_;
  Underlay underlay_;
  Recorder recorder_;
  ShardContext context_;
  std::deque<CoreRouter> core_routers_;  // by site and number, if the sites have borders
  std::deque<SiteLinks> site_links_;
  std::vector<std::unique_ptr<Customer>> own_;
  std::vector<Customer*> customers_;  // by index; null for other shards'
  std::vector<bool> present_;         // of every shard's
  std::vector<Customer*> arriving_;   // added, and not yet in service
  Traffic traffic_;
  Churn churn_;
  Floods floods_;
  Inlet inlet_;
  std::deque<Lane> lanes_;
  Time unsent_since_ = kNever;
  bool loading_ = false;
  Duration load_time_{};
};

}  // namespace perch::lab
