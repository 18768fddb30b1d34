#pragma once

#include "ownership/signals.h"
#include "security/identity.h"

namespace perch::ownership {

// What one process makes of another's silence. timing.h has the times.
enum class Liveness : uint8_t {
  up,
  doubted,    // for kDoubtAfter
  silent,     // for kFailOverAfter
  down,       // for kDownAfter
  long_down,  // for kLongDownAfter
  refused,    // its port refuses connections: a hint, as a firewall or a forger can do the same
  gone,       // proven: the operator has fenced it, or another incarnation answers at its address
};

// Of the datagrams that a peer sends here.
struct Loss {
  Duration heavy_for{};  // so far
  bool is_clean = true;
};

// All that the rules need of the network.
class Peers {
 public:
  virtual ~Peers() = default;
  virtual void send(const Process& to, CustomerId customer, const Signal& signal) = 0;
  [[nodiscard]] virtual Liveness liveness(Incarnation peer) const = 0;

  // Since the peer was last heard; and the part of that time in which this process was running.
  [[nodiscard]] virtual Duration silence(Incarnation peer) const = 0;
  [[nodiscard]] virtual Duration observed_silence(Incarnation peer) const = 0;

  [[nodiscard]] virtual Loss loss(Incarnation peer) const = 0;

  // The peer was taken for silent, and has come back. For a while it is given longer.
  virtual void note_false_alarm(Incarnation peer) = 0;

  // Since the latest stamp from that peer's clock arrived.
  [[nodiscard]] virtual Duration stamp_age(Incarnation peer) const = 0;

  // One of the short times of timing.h, made as much longer as hops here are slower.
  [[nodiscard]] virtual Duration stretched(Duration time) const = 0;

  // The peer has read, and answered, all that we sent it up to then.
  [[nodiscard]] virtual bool has_answered(Incarnation peer, Time until) const = 0;
};

class LinkLeases;

// One process's way to the other members of one customer's terms.
struct SignalPort {
  using Loopback = std::vector<std::pair<Process, Signal>>;

  Incarnation self{};
  CustomerId customer{};
  Peers* peers = nullptr;
  const security::Introducer* credentials = nullptr;  // an I/O node's; see promotion_proof.h
  LinkLeases* leases = nullptr;
  Loopback* loopback = nullptr;  // takes what a gate sends to itself

  [[nodiscard]] bool is_self(const Process& process) const { return process.incarnation == self; }

  void send(const Process& to, const Signal& signal) const {
    if (!is_self(to)) return peers->send(to, customer, signal);
    if (loopback != nullptr) loopback->emplace_back(to, signal);
  }

  [[nodiscard]] Duration stretched(Duration time) const { return peers->stretched(time); }
  [[nodiscard]] Loss loss(const Process& peer) const { return peers->loss(peer.incarnation); }
  [[nodiscard]] Duration silence(const Process& peer) const { return peers->silence(peer.incarnation); }
  [[nodiscard]] Duration observed_silence(const Process& peer) const {
    return peers->observed_silence(peer.incarnation);
  }

  [[nodiscard]] Liveness liveness(const Process& peer) const {
    return is_self(peer) ? Liveness::up : peers->liveness(peer.incarnation);
  }
};

}  // namespace perch::ownership
