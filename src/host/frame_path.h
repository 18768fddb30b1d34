#pragma once

// The way of a gate's bundle through a host.
//
// Its records are taken in order, so a signal keeps its place among the frames. A handover relies on that.

#include "host/replicas.h"
#include "node/agenda.h"

namespace perch::host {

class FramePath {
 public:
  // Customers that a bundle leaves with something to do are put on the agenda.
  FramePath(Replicas& replicas, node::Agenda& agenda) : replicas_(replicas), agenda_(agenda) {}

  void on_bundle(Time now, const node::Bundle& bundle);

  [[nodiscard]] uint64_t stale_frames() const { return stale_frames_; }
  [[nodiscard]] uint64_t malformed() const { return malformed_; }

 private:
  void on_frame(Time now, node::Link& gate, const wire::Record& record);
  void on_silent_gateway(Time now, const node::Link& gate, const wire::RecordHeader& header);
  void on_table_message(Time now, const node::Link& gate, const wire::Record& record);
  void on_signal(Time now, const node::Link& gate, const wire::Record& record);

  Replicas& replicas_;
  node::Agenda& agenda_;
  uint64_t stale_frames_ = 0;
  uint64_t malformed_ = 0;
};

}  // namespace perch::host
