#pragma once

// Which of a lost border's stale routes the other border outvotes: all but those of the RDs that it lacks
// altogether, as their PEs reach only the lost one. Three walks of the table tell, a slice at a time. The
// first nearly always finds that there is no such RD.
//
// For a while its *news* can be spared too: the routes that the other has yet to speak of. They may be on
// their way from there.

#include <set>

#include "routing/route.h"

namespace perch::routing {

struct TableState;
enum class PathId : uint32_t;

// In the `distance` of an overtaken copy's source, which no release reads but for static routes. It needs no
// end, and so no walk.
inline constexpr uint8_t kOvertakenMark = 1;

// A peer's path that is neither stale nor flushed.
bool is_current(TableState& table, PathId path, Family family);

class LostBorder {
 public:
  using Rds = std::set<config::RouteDistinguisher>;

  LostBorder() = default;
  // `behind_in`: where it had yet to pass on what the other had.
  LostBorder(PeerId peer, PeerId other, Rds behind_in, bool spares_news)
      : peer_(peer), other_(other), behind_in_(std::move(behind_in)), spares_news_(spares_news) {}

  void work(TableState& table);
  // It spares no RD that it did not before. One that the other has emptied meanwhile is not one that it
  // lacks.
  void end_news();

  [[nodiscard]] PeerId peer() const { return peer_; }
  [[nodiscard]] bool has_work() const { return walk_ < Walk::done; }
  [[nodiscard]] bool spares_news() const { return spares_news_; }
  [[nodiscard]] bool spares_none() const { return !has_work() && spared_.empty() && !has_news_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(peer_, other_, behind_in_, spared_, position_, walk_);
    archive.advisory(spares_news_, has_news_);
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
  bool spares_news_ = false;
  bool has_news_ = false;  // that it spares
};

}  // namespace perch::routing
