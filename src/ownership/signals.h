#pragma once

// What gates and hosts tell each other about one customer. Signals travel in bundles, in order with the
// frames. Any of them may be lost, repeated or late.

#include <variant>

#include "base/time.h"
#include "ownership/term.h"

namespace perch::ownership {

// Counts a gate's handovers of one customer.
enum class Attempt : uint32_t {};

// Host to the gate of `term`: I hold this term, and wait for it to start.
struct Ready {
  Epoch term{};
  bool in_step = false;
  Revision assigned{};
};

// The gate of `next` to a member of `term`: leave it.
struct Yield {
  Epoch term{};
  Epoch next{};
  Incarnation gate{};    // of `term`
  bool in_step = false;  // the next owner could take a handover now
};

// Gate to owner, behind the last frame.
struct Marker {
  Epoch epoch{};
  Epoch next{};
  Attempt attempt{};
};

// Owner to gate, behind the last frame.
struct Stopped {
  Attempt attempt{};
};

// Next owner to gate: the marker has come through the journal.
struct CaughtUp {
  Attempt attempt{};
};

// I will never again act in `term`.
struct Left {
  Epoch term{};
  Position mark;             // a gate's mark, or the last position that a host wrote as an owner
  Duration stamp_age{};      // from a host: since it last had a stamp from the gate of `term`
  bool handed_over = false;  // from a gate: the marker came back
  Revision revision{};       // the latest config that it knows an owner to have acted on
};

// Gate to hosts: `epoch` is the one that I let out, and attempts up to `settled` are over.
struct Serve {
  Epoch epoch{};
  Attempt settled{};
  Position mark;
  bool handed_over = false;
  bool new_gate = false;
  std::optional<Duration> outage;  // nothing if the customer has never been served
};

// What a host's copy is good for.
struct Fitness {
  bool in_step = false;  // it serves, or follows whoever does closely enough to take over
  bool recovering = false;
  Revision applied{};   // the config by which it would forward
  Revision assigned{};  // the config that it would apply on taking over

  bool operator==(const Fitness&) const = default;
};

// Host to gate, for a Serve and whenever its fitness changes.
struct Heard {
  Epoch epoch{};
  Attempt settled{};
  Fitness fitness;
};

using Signal = std::variant<Ready, Yield, Marker, Stopped, CaughtUp, Left, Serve, Heard>;

enum class Liveness : uint8_t {
  up,
  doubted,
  down,
  long_down,
  gone,  // fenced, succeeded at its address, or its port refuses connections
};

// All that the rules need of the network.
class Peers {
 public:
  virtual ~Peers() = default;
  virtual void send(const Process& to, CustomerId customer, const Signal& signal) = 0;
  [[nodiscard]] virtual Liveness liveness(Incarnation peer) const = 0;
  [[nodiscard]] virtual Duration silence(Incarnation peer) const = 0;
  [[nodiscard]] virtual Duration stamp_age(Incarnation peer) const = 0;

  // One of the short times of timing.h, made as much longer as hops here are slower.
  [[nodiscard]] virtual Duration stretched(Duration time) const = 0;

  // It is gone only by a refusal, which anyone can forge, and others have not had the time to contradict it.
  [[nodiscard]] virtual bool is_hearsay(Incarnation peer) const = 0;

  // The peer has read, and answered, all that we sent it up to then.
  [[nodiscard]] virtual bool has_answered(Incarnation peer, Time until) const = 0;
};

// One process's place in the dealings over one customer.
struct Seat {
  Incarnation self{};
  CustomerId customer{};
  Peers* peers = nullptr;

  void send(const Process& to, const Signal& signal) const { peers->send(to, customer, signal); }
  [[nodiscard]] Liveness liveness(const Process& peer) const { return peers->liveness(peer.incarnation); }
  [[nodiscard]] Duration stretched(Duration time) const { return peers->stretched(time); }
  [[nodiscard]] bool is(const Process& process) const { return process.incarnation == self; }
};

}  // namespace perch::ownership
