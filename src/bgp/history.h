#pragma once

// The latest changes of a sandbox's BGP and BFD sessions, each with its reason and who caused it.
//
// The history is journalled state, so it moves with the sandbox and a promoted shadow has it. Each peer keeps
// its own entries, so one that flaps does not push out the others' past. See journal/session-history.md.

#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/address.h"
#include "base/time.h"
#include "bgp/session_change.h"
#include "routing/shared.h"

namespace perch::bgp {

inline constexpr char kStateLost[] = "the sandbox has started again from its config";

struct SessionChange {
  Time at{};
  IpAddress peer;
  ChangeKind kind{};
  Initiator initiator{};
  uint64_t sequence = 0;  // from 1, in this sandbox
  routing::Shared<std::string> reason;
  uint64_t group = 0;  // the sequence of the first change of its ChangeGroup
};

// Sessions that changed alike at about the same time.
struct ChangeGroup {
  SessionChange first;
  uint64_t id = 0;  // the same in every copy, and different in a sandbox that has lost its state
  uint64_t last_sequence = 0;
  uint32_t peers = 0;
};

class SessionHistory {
 public:
  static constexpr size_t kChangesPerPeer = 20;
  static constexpr size_t kGroups = 16;

  explicit SessionHistory(uint64_t seed = 0) : seed_(seed) {}

  void add(Time now, const IpAddress& peer, ChangeKind kind, Initiator initiator = {},
           std::string reason = {});

  // Perch has just ended a time in which peers may not have heard it, as in a failover or a handover.
  void note_interruption(Time now) { interrupted_at_ = now; }
  // Whom to blame if a peer has given up on us: Perch if that follows an interruption which the session lived
  // through, or else `otherwise`. `up` says which of the peer's sessions it is.
  [[nodiscard]] Initiator blame_for_silence(Time now, const IpAddress& peer, ChangeKind up,
                                            Initiator otherwise) const;

  // The peers whose BGP or BFD session has gone down three times in ten minutes, by no operator's doing. That
  // ends once it has not gone down for as long as those three took, and for 10 s.
  [[nodiscard]] std::vector<IpAddress> flapping_peers(Time now) const;

  void forget_peers(absl::FunctionRef<bool(const IpAddress&)> is_gone);

  // All three have the oldest first.
  [[nodiscard]] std::span<const SessionChange> of(const IpAddress& peer) const;
  [[nodiscard]] std::vector<const SessionChange*> since(uint64_t sequence) const;
  // What the leader is told. Its size does not depend on how many sessions there are.
  [[nodiscard]] std::span<const ChangeGroup> digest() const { return groups_; }

  [[nodiscard]] std::span<const SessionChange> by_peer() const { return changes_; }
  [[nodiscard]] uint64_t last_sequence() const { return last_sequence_; }
  [[nodiscard]] size_t memory_bytes() const { return changes_.size() * sizeof(SessionChange); }

  template <class Archive>
  void fields(Archive& archive) {
    // An earlier release may overlook what it lacks of a history.
    archive.advisory(changes_, groups_, seed_, last_sequence_, interrupted_at_);
    if constexpr (Archive::kLoading) archive.require(is_sound());
  }

 private:
  uint64_t add_to_digest(const SessionChange& change, uint64_t last_group);
  [[nodiscard]] bool is_sound() const;

  std::vector<SessionChange> changes_;  // by peer, and then by sequence
  std::vector<ChangeGroup> groups_;
  uint64_t seed_;
  uint64_t last_sequence_ = 0;
  Time interrupted_at_{};
};

}  // namespace perch::bgp
