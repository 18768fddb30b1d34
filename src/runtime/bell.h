#pragma once

// TCP cannot mark a message as one that wakes nobody. So the ends of a stream that carries such messages do
// not sleep on it, and *ring* each other for the others, with a datagram at the fabric's port.
//
// An end goes on sleeping on the stream until it has been rung once. So nothing waits for a peer that cannot
// ring, and a bell that is lost or forged costs only the time until the next round.

#include <array>
#include <optional>

#include "base/datagram.h"
#include "base/reader.h"
#include "base/time.h"
#include "base/writer.h"

namespace perch::runtime {

struct Ring {
  static constexpr uint8_t kMark = 0xbe;  // where a bundle has its version
  using Encoded = std::array<uint8_t, 6>;

  // The ports of the TCP connection.
  uint16_t from = 0;
  uint16_t to = 0;
  bool has_been_rung = false;

  [[nodiscard]] Encoded encode() const {
    Encoded bytes{};
    Writer out(bytes);
    out.u8(kMark);
    out.u8(has_been_rung ? 1 : 0);
    out.u16(from);
    out.u16(to);
    return bytes;
  }

  static std::optional<Ring> decode(Bytes datagram) {
    Reader in(datagram);
    if (datagram.size() != Encoded().size() || in.u8() != kMark) return std::nullopt;
    const bool has_been_rung = in.u8() != 0;
    return Ring{in.u16(), in.u16(), has_been_rung};
  }
};

// At one end of a stream.
class Bell {
 public:
  // The end that has accepted learns where to ring by being rung.
  explicit Bell(std::optional<Endpoint> peer = {}) : peer_(peer) {}

  void on_queued(bool is_hurried) { (is_hurried ? has_hurried_ : is_wanted_) = true; }

  // After a write. Where to ring now, if anywhere.
  std::optional<Endpoint> take_ring(Time now, bool has_more) {
    const bool is_hurried = std::exchange(has_hurried_, has_hurried_ && has_more);
    if (!peer_ || !is_wanted_) return std::nullopt;
    const bool is_due =
        is_hurried ? now >= rang_at_ + kHeededFor / 2 : !has_been_rung_ && now >= rang_at_ + kAskAgain;
    if (!is_due) return std::nullopt;
    rang_at_ = now;
    return peer_;
  }

  // Returns whether to ring back, so that the peer learns that we can.
  bool on_rung(Time now, Endpoint from, const Ring& ring) {
    if (!peer_) peer_ = from;
    is_wanted_ = has_been_rung_ = true;
    heeded_until_ = now + kHeededFor;
    return !ring.has_been_rung;
  }

  // The tail of a long message can be far behind its bell.
  void on_read(Time now) {
    if (is_heeded(now)) heeded_until_ = now + kHeededFor;
  }

  [[nodiscard]] bool has_been_rung() const { return has_been_rung_; }
  [[nodiscard]] bool is_heeded(Time now) const { return now < heeded_until_; }

 private:
  // A bell may overtake its message.
  static constexpr Duration kHeededFor = 2ms;
  static constexpr Duration kAskAgain = 1s;

  std::optional<Endpoint> peer_;
  bool is_wanted_ = false;  // the stream carries unhurried messages
  bool has_hurried_ = false;
  bool has_been_rung_ = false;
  Time rang_at_{};
  Time heeded_until_{};
};

}  // namespace perch::runtime
