#pragma once

#include "routing/state.h"

namespace perch::routing {

// The one way to change a table's routes. It keeps the counts, the change log and any copies in step.
//
// It lives for one call. The prefixes of a call mostly go from the same entry to the same entry, so it works
// that step out once, and logs them as one change.
class RouteWriter {
 public:
  explicit RouteWriter(TableState& table);
  ~RouteWriter() { publish_change(); }

  // Adds or replaces the path of that name; kNoPath removes it.
  void put(const Prefix& prefix, PathName name, PathId path);

  // `paths` are in the order of their names.
  void set(const Prefix& prefix, PathIds paths);

 private:
  struct Step {
    Held<Entry> from;
    Held<Entry> to;
    PathId before = kNoPath;  // the offers; the entries keep them alive
    PathId after = kNoPath;
    bool is_news = false;
    bool changes_fib = false;
    bool changes_vpn_space = false;
  };

  void plan(Entry from, Held<Entry> to);
  Held<Entry> with_path(Entry entry, PathName name, PathId path);
  void take_step(const Prefix& prefix, uint64_t& cell);
  void count(const Prefix& prefix, Entry from, Entry to);
  void count(const Prefix& prefix, PathId id, int sign);
  void log(const Prefix& prefix);
  void publish_change();

  TableState& table_;
  Step step_;
  std::optional<std::pair<PathName, PathId>> step_puts_;

  Change change_;
  Held<PathId> change_before_;
  Held<PathId> change_after_;
  std::array<uint8_t, Change::kMostPrefixes * kMostPackedBytes> room_;
  Writer prefixes_{room_};
};

}  // namespace perch::routing
