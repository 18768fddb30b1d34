#pragma once

// One customer's way over the backbone to its namesake in one other site: datagrams between the two sites'
// reflector switches. Whatever parts those sites therefore parts it, and nobody has to tell it so.
//
// Packets are only counted. Routes go in numbered batches, one at a time, each repeated until it is
// acknowledged; an empty batch is a keepalive. The two reflectors take turns, so one of them is enough.

#include "lab/model/routes.h"
#include "lab/speakers/switch.h"

namespace perch::lab {

struct ShardContext;

struct TrunkFrame {
  enum class Kind : uint8_t { packet, routes, acknowledgement };

  Kind kind{};
  CustomerIndex from = 0;
  CustomerIndex to = 0;
  PeerIndex reflector = 0;      // at both ends
  uint64_t packets_before = 0;  // so the receiver knows how many it has missed
  Bytes body;
};

std::optional<TrunkFrame> parse_trunk_frame(Bytes frame);

using RouteNews = std::vector<std::pair<RouteIndex, RouteState>>;

class Trunk {
 public:
  static constexpr size_t kRoutesPerBatch = 1000;

  Trunk(ShardContext& context, const CustomerPlan& near, const CustomerPlan& far);

  void send_packet(PeerIndex reflector, Bytes packet);
  void send_routes(Time now, RouteNews routes);  // only when idle
  // Returns the routes in it, unless they have come before.
  RouteNews on_frame(Time now, const TrunkFrame& frame);

  void poll(Time now);
  [[nodiscard]] Time next_deadline() const;

  [[nodiscard]] bool idle() const { return acknowledged_ == batch_.number; }
  [[nodiscard]] size_t routes_under_way() const { return idle() ? 0 : batch_.routes.size(); }
  // It worked once, and then a hold time passed with no acknowledgement.
  [[nodiscard]] bool expired() const { return expired_; }

 private:
  struct Batch {
    uint64_t number = 0;
    RouteNews routes;
  };

  void send(TrunkFrame::Kind kind, PeerIndex reflector, Bytes body);
  void count_packets(Time now, const TrunkFrame& frame);

  ShardContext& context_;
  const CustomerPlan& near_;
  const CustomerPlan& far_;
  Duration hold_time_;
  Batch batch_;
  uint64_t acknowledged_ = 0;
  uint64_t last_taken_ = 0;  // of the far end's batches
  uint64_t packets_sent_ = 0;
  uint64_t packets_accounted_ = 0;  // of the far end's
  PeerIndex turn_ = 0;
  Time send_at_{};  // a repeat, or a keepalive
  Time hold_deadline_ = kNever;
  bool expired_ = false;
};

}  // namespace perch::lab
