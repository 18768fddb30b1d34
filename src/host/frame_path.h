#pragma once

// The way of a gate's bundle through a host.
//
// Frames are forwarded in groups, so that they wait for memory together: first the shortcuts of the whole
// group are found (forwarding/express.h), and then each frame takes its own, in order. A frame that has none
// takes the long way through its sandbox. A head that has none is refused, and comes again whole.
//
// A signal ends the group, so it keeps its place among the frames. A handover relies on that.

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
  struct Arrival {
    wire::Record record;  // of a frame, or of the first bytes of one
    std::optional<wire::Head> head;
    Replica* replica;
    const forwarding::Shortcut* shortcut;
  };

  static bool read_arrival(Reader& in, Arrival& arrival);
  static void find_shortcuts(std::span<Arrival> group, forwarding::Express& express);
  static void find_shortcuts_singly(std::span<const Arrival> group);
  void forward(Time now, node::Link& gate, std::span<Arrival> group);
  static bool take_shortcut(Time now, node::Link& gate, const Arrival& arrival);
  void take_long_way(Time now, node::Link& gate, const Arrival& arrival);
  void on_silent_gateway(Time now, const node::Link& gate, const wire::RecordHeader& header);
  void on_granted(Time now, const node::Link& gate, const wire::Record& record);
  void on_table_message(Time now, const node::Link& gate, const wire::Record& record);
  void on_signal(Time now, const node::Link& gate, const wire::Record& record);

  Replicas& replicas_;
  node::Agenda& agenda_;
  forwarding::Express express_;
  std::array<Arrival, forwarding::Express::kMostFrames> group_{};
  uint64_t stale_frames_ = 0;
  uint64_t malformed_ = 0;
};

}  // namespace perch::host
