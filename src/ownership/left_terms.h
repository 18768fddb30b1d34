#pragma once

#include <map>

#include "ownership/term.h"

namespace perch::ownership {

// The terms in which one process will never act again. It leaves each term once, in favour of one successor.
// If that successor is the term's standby term, the process has consented to the standby, and otherwise it
// has vetoed the standby (rule 6).
class LeftTerms {
 public:
  [[nodiscard]] bool contains(Epoch term) const { return term < started_ || successors_.contains(term); }

  // Of a term that has been left. Zero, which is neither consent nor veto, once a later term has started.
  [[nodiscard]] Epoch successor_of(Epoch term) const {
    return term < started_ ? Epoch{} : successors_.at(term);
  }

  // A term that has been left already keeps its first successor.
  void leave(Epoch term, Epoch successor) {
    if (term >= started_) successors_.try_emplace(term, successor);
  }

  // The term `started` is known to have started, so all before it are dead.
  void leave_below(Epoch started) {
    started_ = std::max(started_, started);
    successors_.erase(successors_.begin(), successors_.lower_bound(started_));
  }

 private:
  Epoch started_ = kFirstEpoch;
  std::map<Epoch, Epoch> successors_;
};

}  // namespace perch::ownership
