#pragma once

// One BFD session in asynchronous mode (RFC 5880).

#include "base/random.h"
#include "base/time.h"
#include "config/customer.h"
#include "fib/bfd_stream.h"
#include "wire/bfd.h"

namespace perch::forwarding {

class BfdSession {
 public:
  // What BGP must hear of. AdminDown, at either end, is no failure (RFC 5882, 3.2).
  enum class Change : uint8_t { none, up, failed };

  BfdSession() = default;
  BfdSession(Time now, uint64_t seed);

  // With no config the session says AdminDown for long enough to be heard, and is then finished.
  void configure(Time now, const std::optional<config::Bfd>& config);

  Change on_packet(Time now, const wire::BfdPacket& packet);

  // Grants the peer a whole detection time from now, and speaks at once.
  void resume(Time now);

  // The peer's packets have been kept from us for `held`, and ours from it.
  void end_hold(Time now, Duration held);

  // After an outage in which the peer's session may have gone down, so that it now speaks slowly.
  void allow_for_slow_peer(Time now);

  // With `grace`, that long after the detection time.
  Change expire(Time now, Duration grace = {});
  [[nodiscard]] bool is_overdue(Time now) const { return now >= detect_at_; }
  // Call it until there is none. If the handshake `is_awaited`, the peer is told to answer at once, however
  // slow its own timers are.
  std::optional<wire::BfdPacket> poll_output(Time now, bool is_awaited = false);
  [[nodiscard]] Time next_deadline(Duration grace = {}) const;

  // --- While it is Up, the gate can send the packets and mind the detection time.

  // Fills in the packets and timers.
  void describe(fib::BfdEntry& entry) const;
  // Goes on with a session that the gate has kept Up.
  void adopt(Time now, const fib::BfdEntry& entry);
  // In place of poll_output(). It counts the gate's Polls by the time, and returns when the next is due.
  Time follow_gate(Time now);
  [[nodiscard]] bool counts_polls() const { return polling_ && polls_owed_ > 0; }
  void forget_final() { owes_final_ = false; }
  // For the next expire().
  void note_timeout(Time at) { detect_at_ = at; }

  [[nodiscard]] bool is_finished() const { return state_ == wire::BfdState::admin_down && farewells_ == 0; }
  [[nodiscard]] wire::BfdState state() const { return state_; }
  [[nodiscard]] uint32_t discriminator() const { return discriminator_; }
  [[nodiscard]] Duration transmit_interval() const;
  [[nodiscard]] Duration detection_time() const;
  [[nodiscard]] Time silent_since() const { return detect_at_ - detection_time(); }  // while it is up

  template <class Archive>
  void fields(Archive& a) {
    a(state_, diagnostic_, multiplier_, farewells_, polling_, owes_final_, discriminator_, interval_us_,
      offered_, in_force_, peer_, transmit_at_, detect_at_, random_);
    a.advisory(sent_at_, polls_owed_);
  }

 private:
  using Timers = wire::BfdTimers;

  struct Peer {
    uint32_t discriminator = 0;
    uint8_t multiplier = 0;
    bool demands_silence = false;
    Timers timers{.required_rx_us = 1};  // section 6.8.1
  };

  Change advance(Time now, wire::BfdState peer_state);
  void enter(Time now, wire::BfdState state, wire::BfdDiagnostic diagnostic);
  void offer_timers();
  void hasten();
  void note_heard(const wire::BfdPacket& packet);
  std::optional<wire::BfdPacket> poll_periodic(Time now, bool is_awaited);
  [[nodiscard]] bool may_transmit() const;
  [[nodiscard]] wire::BfdPacket packet() const;
  [[nodiscard]] wire::BfdPacket heard() const;

  wire::BfdState state_ = wire::BfdState::down;
  wire::BfdDiagnostic diagnostic_ = wire::BfdDiagnostic::none;
  uint8_t multiplier_ = 0;
  uint8_t farewells_ = 0;  // AdminDown packets still to send
  bool polling_ = false;
  bool owes_final_ = false;
  uint32_t discriminator_ = 0;
  uint32_t interval_us_ = 0;  // as configured
  Timers offered_;            // in our packets
  Timers in_force_;           // during a poll sequence, the safer of the old and the offered
  Peer peer_;
  Time transmit_at_ = kNever;
  Time detect_at_ = kNever;
  Random random_;
  Time sent_at_{};          // the last periodic packet
  uint8_t polls_owed_ = 0;  // before a Final is sure to answer the present sequence
};

}  // namespace perch::forwarding
