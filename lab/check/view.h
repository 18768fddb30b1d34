#pragma once

// The table that one peer has been sent, held against the one that it should have.
//
// When the model changes a route, the peer is owed news of it. Updates to that route are explained until one
// of them leaves the peer right. Every other update is unexplained, whether it is wrong or just needless.

#include <functional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "lab/check/config_watch.h"
#include "lab/check/route_bits.h"
#include "lab/check/update.h"
#include "lab/model/routes.h"

namespace perch::lab {

class View {
 public:
  View(const CustomerPlan& customer, PeerIndex peer, Routes& routes, ConfigWatch& config, Recorder& recorder);

  // --- From the session.

  void on_announced(Time now, const Path& path, std::span<const Destination> destinations);
  void on_withdrawn(Time now, std::span<const Destination> destinations);
  void on_session_up() { listening_ = true; }
  void on_session_down(Time now);  // what is held becomes stale

  // The peer drops routes by itself. A reflector's flush counts as withdrawals, unless its own crash did it.
  enum class Flush : uint8_t { stale, all, crash };
  void flush(Time now, Family family, Flush what);

  // --- From the model.

  // The routes of a `heavy` flood may come and go from now on. Any that is left at the end is wrong.
  void expect_heavy_routes() { expects_heavy_ = true; }
  void on_route_changed(RouteIndex route, const AttributeSet& set);
  // Forgets what the peer should hold, and works it out again. An absent customer's peers should hold
  // nothing.
  void expect(bool present);

  // --- Answers.

  [[nodiscard]] bool holds_any() const;
  [[nodiscard]] bool holds_stale() const;
  [[nodiscard]] bool holds(RouteIndex route) const { return bits_.test(route, &RouteBits::Block::held); }
  [[nodiscard]] bool holds_exactly(RouteIndex route) const {
    return bits_.test(route, &RouteBits::Block::exact);
  }
  [[nodiscard]] bool whole() const;  // right, but for changes that are under way
  [[nodiscard]] uint64_t differences() const;
  [[nodiscard]] std::string describe_difference() const;

  // Told of each route that the peer gains, loses or gets anew.
  void set_listener(std::function<void(RouteIndex)> listener) { listener_ = std::move(listener); }

 private:
  enum class Audience : uint8_t { reflector, full_feed, default_only };

  [[nodiscard]] bool wants(const AttributeSet& set) const;
  [[nodiscard]] Attributes expected(const AttributeSet& set, Variant variant, uint8_t prefix_length) const;
  [[nodiscard]] bool addressed_rightly(const Path& path, const Destination& destination) const;
  [[nodiscard]] std::optional<ConfigVersion> marker_in(const ShortPrefix& prefix) const;
  [[nodiscard]] std::optional<RouteIndex> slot_of(const ShortPrefix& prefix) const;
  [[nodiscard]] RouteRange slots_of(Family family) const;

  // Each returns whether the update is explained.
  bool announce(Time now, const Path& path, const Destination& destination);
  bool announce_route(Time now, RouteIndex route, const Path& path, const Destination& destination);
  bool withdraw(Time now, const Destination& destination);
  bool store(Time now, RouteIndex slot, bool held, bool exact);

  void unexplained(Time now, const Destination& destination, const Path* path);
  [[nodiscard]] std::string describe_last_change(Time now, const ShortPrefix& prefix) const;

  const CustomerPlan& customer_;
  Routes& routes_;
  ConfigWatch& config_;
  Recorder& recorder_;
  Origin self_;
  Audience audience_;
  bool slow_;  // nobody waits for it
  bool expects_heavy_ = false;
  bool present_ = false;
  bool listening_ = false;
  bool first_session_ = true;
  RouteBits bits_;                       // by route; by family if it is sent only defaults
  absl::btree_set<ShortPrefix> strays_;  // held, and in nobody's table
  std::optional<uint64_t> judged_key_;   // within one UPDATE, the attributes that were last compared
  bool judged_right_ = false;
  // Far routes that have gone, and that it still holds. They may come back unchanged before it is told.
  absl::btree_map<RouteIndex, Variant> unwithdrawn_;
  std::function<void(RouteIndex)> listener_;
};

std::string peer_name(PeerIndex peer);

}  // namespace perch::lab
