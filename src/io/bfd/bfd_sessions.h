#pragma once

// An I/O node's copy of one customer's BFD sessions that are Up.

#include <absl/container/flat_hash_map.h>

#include "fib/bfd_stream.h"
#include "ownership/term.h"

namespace perch::io {

struct BfdSession {
  [[nodiscard]] uint32_t discriminator() const { return entry.discriminator(); }
  [[nodiscard]] bool has_ended() const { return ending != fib::BfdEntry::Ending::none; }
  [[nodiscard]] Duration interval() const { return wire::bfd_interval(entry.in_force, heard); }
  [[nodiscard]] Time overdue_at() const { return heard_at + wire::bfd_detection_time(entry.in_force, heard); }

  fib::BfdEntry entry;
  wire::BfdPacket heard;
  Ipv4Address via;               // the switch that the peer has moved to, until the entry says so too
  Time heard_at{};               // by the engine's clock, which stands still in a stall
  Duration stalled_when_read{};  // how far that clock was behind at the last look at the kernel's record
  Time missed_after{};           // `heard_at`, when a packet was last late
  Time sent_at{};
  Time send_at{};  // its next packet, or the next report of its end
  Time ended_at{};
  Time asked_at{};  // see dead_next_hops.h
  uint8_t unanswered = 0;
  fib::BfdEntry::Ending ending{};
  bool is_owed = false;  // its last packet was due without a lease, and the owner has not sent it
  bool owes_final = false;
  bool has_answered = false;  // some Poll
  bool is_in_kernel = false;  // which has taken its last packet, and could have answered it
  bool is_disabled = false;   // as a next hop, in the table
  bool is_named = true;       // by the owner of the list's epoch
};

class BfdSessions {
 public:
  // Bounds what a host can make a gate keep.
  static constexpr size_t kMost = 1 << 16;

  [[nodiscard]] std::span<BfdSession> all() { return sessions_; }
  [[nodiscard]] bool is_loading() const { return offered_in > epoch || (epoch != Epoch{} && !is_complete); }
  [[nodiscard]] bool empty() const { return sessions_.empty(); }
  [[nodiscard]] std::span<const BfdSession> after(uint32_t discriminator) const;

  [[nodiscard]] BfdSession* find(uint32_t discriminator);
  // A peer that has timed out names only its own discriminator.
  [[nodiscard]] BfdSession* find(const IpAddress& sender, const wire::BfdPacket& packet);

  // Takes the place of any that has its discriminator. Null if there is no room.
  BfdSession* add(const BfdSession& session);
  void remove(uint32_t discriminator);
  void remove_unnamed();

  ownership::Process owner;  // that has last written the list
  Epoch epoch{};
  uint64_t version = 0;
  bool is_complete = false;  // in that epoch
  Epoch offered_in{};        // that owner has said that it has sessions
  bool is_whole = false;     // in some epoch

  std::optional<Time> runs_since;  // this node's turn as the gate
  bool is_covered = false;         // the gate could send when it last looked
  bool has_grace = false;
  bool is_in_kernel = false;  // all sessions are, so they would outlast a stall of this thread
  bool has_doubts = false;    // see dead_next_hops.h
  bool has_left_kernel = false;
  Time poll_at = kNever;

 private:
  void forget_peer(const BfdSession& session);

  std::vector<BfdSession> sessions_;  // by discriminator
  absl::flat_hash_map<std::pair<IpAddress, uint32_t>, uint32_t> by_peer_;
};

}  // namespace perch::io
