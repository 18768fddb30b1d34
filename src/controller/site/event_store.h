#pragma once

// Keeps the leader's events in etcd, so that they outlive it.
//
// They are written in numbered segments, of which only the last is ever rewritten. Those of BGP and BFD
// sessions are not among them: peers choose how many there are, and the sandboxes tell each new leader again.
// See journal/session-history.md.

#include "controller/site/cell.h"
#include "controller/site/options.h"

namespace perch::controller {

class EventStore {
 public:
  EventStore(Cell& cell, const Options& options, const Stored& stored);

  // Writes nothing if there has been no event since the last call.
  void flush();

 private:
  Cell& cell_;
  const Options& options_;
  uint64_t oldest_segment_ = 0;
  uint64_t open_segment_ = 0;
  uint64_t sealed_through_ = 0;  // these two are events' sequence numbers
  uint64_t written_through_ = 0;
};

}  // namespace perch::controller
