#pragma once

// Which of the config's aggregates have a longer route of the customer's own inside them. Each remembers one
// such route, and looks for another only when that has gone. So no count has to be rebuilt for a new config
// or a copy.

#include "routing/paths.h"

namespace perch::routing {

struct TableState;

class Aggregates {
 public:
  void configure(std::span<const Prefix> prefixes);

  // The prefix is now offered by that path, which may be kNoPath.
  void on_change(TableState& table, const Prefix& prefix, PathId offer);
  [[nodiscard]] bool empty() const { return all_.empty(); }

  // For an aggregate's path.
  [[nodiscard]] Verdict verdict_for(const Prefix& prefix) const;

  [[nodiscard]] bool has_work() const;
  void search(TableState& table);  // a slice
  // Gives their paths the verdicts that have changed. No RouteWriter may be open.
  void write(TableState& table);

  template <class Archive>
  void fields(Archive& archive) {
    archive(all_);
  }

 private:
  struct Aggregate {
    Prefix prefix;
    std::optional<Prefix> witness;   // it stays, though it has gone, until a search has ended
    std::optional<Prefix> position;  // of a search
    bool is_unwritten = false;

    void set_witness(std::optional<Prefix> found);
  };

  std::vector<Aggregate> all_;
};

}  // namespace perch::routing
