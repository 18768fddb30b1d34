#pragma once

// One member's routes from other sites, where the sites' borders are joined and so carry them.
//
// The gateways read what the two borders send the member's sandbox, before they forward it. That changes the
// member's model, so its routers and packets are judged as if the lab's reflectors had said the same. A
// change begins with the first border's word, and is due with the last one's.
//
// What the borders say is in turn held against what the trunks say that the other sites have announced.
// Either may come first.

#include <absl/container/btree_map.h>

#include "lab/model/routes.h"
#include "lab/speakers/tapped_stream.h"

namespace perch::lab {

class Customer;
struct ShardContext;

class FarRoutes {
 public:
  FarRoutes(ShardContext& context, Customer& customer);

  // From the sandbox's latest connection to that border.
  void on_segment(Time now, PeerIndex border, const tcp::Segment& segment);
  void on_session(Time now, PeerIndex border, bool is_up);

  // From the trunks.
  void on_told(Time now, RouteIndex route, RouteState state);
  void on_acknowledged(Time now, uint32_t member);

  // Routes in which the model or a border differs from what has been told.
  [[nodiscard]] uint64_t differences() const { return differing_.size(); }
  void finish(Time now);

 private:
  struct Copy {
    Variant variant = 0;
    bool is_held = false;
    bool is_stale = false;  // it came in an earlier session
  };
  struct Route {
    RouteState told;
    std::array<Copy, kBorders> copies;
    bool has_come = false;     // ever
    bool is_disputed = false;  // it came or went at one border, and the sandbox may wait for the other
  };
  struct Tap {
    TappedStream stream;
    bool is_up = false;
    std::array<bool, 2> has_ended_rib{};  // by family

    [[nodiscard]] bool is_in_step() const { return is_up && has_ended_rib[0] && has_ended_rib[1]; }
  };
  // The way to another member's site.
  struct Way {
    Time heard_at = kNever;
    Time steady_since{};
    Duration last_cut{};
  };
  // A change of the model that no trunk has told yet.
  struct Untold {
    Time at{};
    RouteState state;
  };

  void on_update(Time now, PeerIndex border, Update& update);
  void on_end_of_rib(Time now, PeerIndex border, Family family);
  [[nodiscard]] std::optional<RouteIndex> route_of(const Destination& destination) const;
  [[nodiscard]] bool is_genuine(PeerIndex border, RouteIndex route, const Path& path,
                                const Destination& destination) const;
  void on_announced(Time now, PeerIndex border, RouteIndex route, Variant variant);
  void on_withdrawn(Time now, PeerIndex border, RouteIndex route);
  void change(Time now, RouteIndex route, RouteState state);
  void dispute(RouteIndex route);
  void review(Time now, RouteIndex route, std::optional<PeerIndex> sender = std::nullopt);
  void review_all(Time now);
  void judge_untold(uint32_t member, Time before);
  void unexplained(Time at, PeerIndex border, bool is_withdrawal, std::string_view evidence);
  void note_staleness(Time now, Duration time);

  [[nodiscard]] std::optional<RouteState> next_state(RouteIndex route) const;
  [[nodiscard]] bool counts(RouteIndex route, PeerIndex border) const;
  [[nodiscard]] bool is_given_up(Time now, uint32_t member) const;
  [[nodiscard]] uint32_t member_of(RouteIndex route) const;
  [[nodiscard]] const CustomerPlan& plan_of(uint32_t member) const;
  [[nodiscard]] std::string describe(RouteIndex route, RouteState state) const;

  ShardContext& context_;
  Customer& customer_;
  Duration hold_time_;
  std::vector<RouteIndex> exported_;  // by the other members
  std::vector<Route> routes_;         // by index
  std::array<Tap, kBorders> taps_;
  std::vector<Way> ways_;                        // by member
  absl::btree_map<RouteIndex, Time> differing_;  // with when it was told, if the model has yet to follow
  absl::btree_multimap<RouteIndex, Untold> untold_;
};

}  // namespace perch::lab
