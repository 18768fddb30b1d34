#pragma once

// The reflectors' mesh between sites, as it concerns one member of a VPN.
//
// Outward: what this site's reflectors hold of the member's routes is told to each namesake's.
// Inward: what those tell becomes a change to the member's own model, which its reflectors then announce or
// withdraw like any other. So do the withdrawals when a trunk's hold timer expires. Each member is thus
// checked against what its own site knows, by one clock, and as strictly while the site is cut off.
// Where the sites' borders are joined they carry the routes, and what is told only checks them
// (far_routes.h).

#include <deque>

#include "lab/speakers/schedule.h"
#include "lab/speakers/trunk.h"

namespace perch::lab {

class Customer;

class Mesh final : public Scheduled {
 public:
  Mesh(ShardContext& context, Customer& customer);

  void send_packet(CustomerIndex to, PeerIndex reflector, Bytes packet);
  void on_frame(Time now, const TrunkFrame& frame);

  size_t poll(Time now) override;
  [[nodiscard]] Time next_deadline() const override;

  // Routes that have yet to be told, or to be passed on to the sandbox; and trunks that have expired.
  [[nodiscard]] uint64_t backlog() const;

 private:
  // Holds each route once.
  class RouteQueue {
   public:
    explicit RouteQueue(uint32_t routes) : queued_(routes) {}

    void push(RouteIndex route);
    RouteIndex pop();
    [[nodiscard]] size_t size() const { return routes_.size(); }

   private:
    std::deque<RouteIndex> routes_;
    std::vector<bool> queued_;
  };

  struct Namesake {
    CustomerIndex index = 0;
    Trunk trunk;
    RouteQueue untold;
    bool cut_off = false;
  };

  [[nodiscard]] Namesake* namesake(CustomerIndex index);
  [[nodiscard]] Origin origin_of(RouteIndex route) const;
  void on_held(RouteIndex route);
  [[nodiscard]] std::optional<RouteState> held_state(RouteIndex route) const;
  size_t tell(Time now, Namesake& far);
  void learn(RouteIndex route, RouteState state);
  void follow_trunk(Time now, Namesake& far);
  size_t pass_on(Time now);
  bool pass_on(Time now, RouteIndex route);

  ShardContext& context_;
  Customer& customer_;
  std::vector<Namesake> namesakes_;
  std::vector<RouteState> told_;  // by route; the last that a namesake's reflectors said
  RouteQueue unsettled_;          // where the model may differ from that
  Time pass_on_at_{};
};

}  // namespace perch::lab
