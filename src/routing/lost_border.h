#pragma once

// Which of a lost border's stale routes the other border outvotes: all but those of the RDs that it lacks
// altogether, as their PEs reach only the lost one. Three walks of the table tell, a slice at a time. The
// first nearly always finds that there is no such RD.

#include <set>

#include "routing/route.h"

namespace perch::routing {

struct TableState;
enum class PathId : uint32_t;

// A peer's path that is neither stale nor flushed.
bool is_current(TableState& table, PathId path, Family family);

class LostBorder {
 public:
  using Rds = std::set<config::RouteDistinguisher>;

  LostBorder() = default;
  // `behind_in`: where it had yet to pass on what the other had.
  LostBorder(PeerId peer, PeerId other, Rds behind_in)
      : peer_(peer), other_(other), behind_in_(std::move(behind_in)) {}

  void work(TableState& table);

  [[nodiscard]] PeerId peer() const { return peer_; }
  [[nodiscard]] bool has_work() const { return walk_ < Walk::done; }
  [[nodiscard]] bool spares_none() const { return !has_work() && spared_.empty(); }

  template <class Archive>
  void fields(Archive& archive) {
    archive(peer_, other_, behind_in_, spared_, position_, walk_);
  }

 private:
  enum class Walk : uint8_t { find_lone_routes, find_others_routes, remove, done };

  void look_at(TableState& table, const Prefix& prefix, uint64_t entry,
               std::vector<std::pair<Prefix, config::RouteDistinguisher>>& outvoted);

  PeerId peer_ = kNoPeer;
  PeerId other_ = kNoPeer;
  Rds behind_in_;
  Rds spared_;
  Prefix position_;
  Walk walk_ = Walk::find_lone_routes;
};

}  // namespace perch::routing
