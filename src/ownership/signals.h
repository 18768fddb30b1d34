#pragma once

// What gates and hosts tell each other about one customer. Signals travel in bundles, in order with the
// frames. Any of them may be lost, repeated or late.

#include <algorithm>
#include <span>
#include <variant>

#include "base/archive.h"
#include "base/time.h"
#include "ownership/term.h"

namespace perch::ownership {

// Counts a gate's handovers of one customer.
enum class Attempt : uint32_t {};

// An I/O node's paths to one customer's switches, sorted. A switch whose test is undecided is in neither
// list.
struct SwitchPaths {
  std::vector<Ipv4Address> reached;
  std::vector<Ipv4Address> lost;
  std::vector<Ipv4Address> poor;   // that lose packets, or have just stopped answering
  std::vector<Ipv4Address> clean;  // reached, and losing none

  // So many fit into a record of the fabric, with the rest of a signal.
  static constexpr size_t kMostTold = 1700;

  [[nodiscard]] bool are_impaired() const { return !lost.empty() || !poor.empty(); }

  // For a signal: the worst first, as far as there is room. Nobody needs to know which are clean.
  [[nodiscard]] SwitchPaths abridged() const {
    size_t room = kMostTold;
    const auto take = [&room](const std::vector<Ipv4Address>& list) {
      const auto taken = std::span(list).first(std::min(room, list.size()));
      room -= taken.size();
      return std::vector(taken.begin(), taken.end());
    };
    SwitchPaths told;
    told.lost = take(lost);
    told.poor = take(poor);
    told.reached = take(reached);
    return told;
  }

  // These have every path that `other` has. And they have one that `other` has lost, or are clean where it is
  // poor and poor nowhere else.
  [[nodiscard]] bool are_better_than(const SwitchPaths& other) const {
    const auto in = [](const std::vector<Ipv4Address>& list) {
      return [&list](Ipv4Address address) { return std::ranges::binary_search(list, address); };
    };
    if (!std::ranges::all_of(other.reached, in(reached))) return false;
    // It may reach any that it had no room for.
    const bool is_full = other.reached.size() + other.lost.size() + other.poor.size() >= kMostTold;
    if (is_full && !std::ranges::includes(other.lost, lost)) return false;
    return std::ranges::any_of(other.lost, in(reached)) ||
           (std::ranges::any_of(other.poor, in(clean)) && std::ranges::all_of(poor, in(other.poor)));
  }
};

// To the gate of `term`: I hold this term, and wait for it to start. A host says this of a standby term only
// when it has lost its gate.
struct Ready {
  Epoch term{};
  bool in_step = false;
  Revision assigned{};                  // the config that the host would apply on taking over
  Epoch served{};                       // the latest epoch at which the host was the owner
  std::optional<Duration> bfd_silence;  // that `assigned` allows
  std::vector<Incarnation> lost_gates;  // the I/O nodes that the host has not heard for kDownAfter
  uint64_t admission = 0;               // of `assigned`; see config/admission_digest.h
};

// To a member of `term`: leave it, in favour of `next`. The gate of `next` asks this, and so does the gate of
// `term` once it has itself left.
struct LeaveRequest {
  Epoch term{};
  Epoch next{};

  // For a gate that runs `term`.
  bool in_step = false;  // the members of `next` could take a handover now
  Revision assigned{};   // to the owner of `next`
  SwitchPaths paths;     // of the asker, if they are impaired
  Incarnation owner{};   // of `next`, for a gate that has no leader and so lacks that term

  // For a host. Present if the gate of `term` has left it, and then the `unexpired` of that gate's LeaveAck.
  std::optional<Duration> gate_unexpired;
  std::optional<Position> gate_mark;  // from that gate itself

  // For a gate: its standby asks only because of the paths in a StandbyCheck, which may have mended since.
  bool is_for_paths = false;

  Duration gate_lease{};  // for a host, with `gate_unexpired`: the `lease` of that gate's LeaveAck
  bool is_dead = false;   // for a gate: its hosts have left `term`, and the asker waits only for its lease
};

// I will never again act in `term`.
struct LeaveAck {
  Epoch term{};
  Epoch successor{};       // in whose favour I first left it, if I still know
  Revision revision{};     // the latest config by which I know an owner to have acted
  Revision assigned{};     // from a host, as in Ready
  Duration started_for{};  // from a host: since its first Serve of `term`

  // The rest is empty unless the sender has run this term or a later one.
  Epoch last_epoch{};        // from a gate: the last that it let out
  Position high_water_mark;  // from a host: the last position that it wrote as an owner
  Incarnation holder{};      // the host that is known to have the journal up to the mark
  Duration unexpired{};  // for this long, a gate that has not left could still let the holder's frames out
  Duration outage{};     // since the first fault from which the customer has not recovered
  bool handed_over = false;  // from a gate: the marker came back. From the owner: its gate has said so.
  std::optional<Position> gate_mark;  // from such an owner

  // From the owner, of `term`; from the gate of a standby term, of its parent: I am not pledged (rule 8).
  bool is_unpledged = false;

  Buffer promotion_proof;  // from a host whose mark is at a shadow's epoch: the one in that epoch's Serve

  // Rule 10.
  Duration lease{};    // from a gate: it may forward by its table for this long
  Duration granted{};  // from a host, of `term`; from a standby, of its parent: my grant lasts for this long
};

// Gate to owner, behind the last frame. When the hosts have answered, it goes to the next gate too.
struct Marker {
  Epoch epoch{};
  Epoch next{};
  Attempt attempt{};
};

// Owner to gate, behind the last frame.
struct Stopped {
  Attempt attempt{};
};

// Next owner to gate: the marker has come through the journal. Next gate to gate: it has come.
struct CaughtUp {
  Attempt attempt{};
};

// Gate to hosts: `epoch` is the one that I let out, and attempts up to `settled` are over.
struct Serve {
  Epoch epoch{};
  Attempt settled{};
  Position high_water_mark;
  bool handed_over = false;
  bool new_gate = false;
  std::optional<Duration> outage;  // nothing if the customer has never been served
  Revision noted{};                // the owner may act on config up to this one (rule 7)
  Buffer promotion_proof;          // if `epoch` is the shadow's; see promotion_proof.h
  bool takes_copies = false;       // see wire/waiting_copy.h; a gate of the last release does not
};

// What a host's replica is good for.
struct ReplicaStatus {
  bool in_step = false;  // it serves, or follows the owner closely enough to take over
  bool recovering = false;
  Revision applied{};   // the config by which it would forward
  Revision assigned{};  // the config that it would apply on taking over

  bool operator==(const ReplicaStatus&) const = default;
};

// Host to gate, for a Serve and whenever the status of its replica changes. An owner repeats it while it has
// config that the gate has not noted.
struct ServeAck {
  Epoch epoch{};
  Attempt settled{};
  ReplicaStatus status;
  Revision noted{};  // by the last Serve
};

// The gate of `term` to its standby, which answers with Ready if it holds that term. A standby that has the
// better paths then asks the gate to leave. A gate that does not hear its standby tells the hosts: the owner
// passes it on, and both then consent although they hear the gate.
struct StandbyCheck {
  Epoch term{};
  SwitchPaths paths;
  Revision noted{};
  bool is_promoted = false;
  uint64_t admission = 0;  // as in Ready, of the gate's config; zero if that is older than `noted`
};

// The gate of `term` to its owner or its standby (rule 8). An odd round asks for a pledge, and the next gives
// it back.
struct PledgeRequest {
  Epoch term{};
  uint32_t round = 0;

  [[nodiscard]] bool binds() const { return round % 2 == 1; }
  auto operator<=>(const PledgeRequest&) const = default;
};

struct Pledged {
  PledgeRequest request;
};

// The gate of `term` to its hosts and its standby (rule 10).
struct LeaseRequest {
  Epoch term{};
};

// My datagrams of that generation renew your lease for `term`; see link_lease.h.
struct LeaseGrant {
  Epoch term{};
  uint32_t generation = 0;
};

// The gate that lets `epoch` out, to a host that the leader does not reach: what its orders would have said.
struct Notice {
  struct Learner {
    Incarnation incarnation{};
    Ipv4Address address;

    bool operator==(const Learner&) const = default;
  };

  Epoch epoch{};
  Epoch next{};  // the latest term
  Incarnation next_owner{};
  std::vector<Learner> learners;  // may take a copy and follow the journal
  bool is_deleted = false;        // the customer
};

// The answer to a Notice: I have my seat at `epoch`, and I have no leader.
struct Leaderless {
  Epoch epoch{};
};

// Host to gate: many of your datagrams have been going missing for this long. Zero when that is over.
struct Losing {
  Duration lasted{};
};

// The standby of a deleted customer, to its hosts. A host answers once it holds nothing of the customer.
struct FarewellCheck {};
struct Farewell {
  Epoch served{};  // as in Ready
};

using Signal = std::variant<Ready, LeaveRequest, Marker, Stopped, CaughtUp, LeaveAck, Serve, ServeAck,
                            StandbyCheck, PledgeRequest, Pledged, Notice, Leaderless, Losing, FarewellCheck,
                            Farewell, LeaseRequest, LeaseGrant>;

}  // namespace perch::ownership

namespace perch {

// It has tagged fields, as it passes between releases.
template <>
Buffer save(const ownership::Signal& value);
template <>
std::optional<ownership::Signal> load(Bytes bytes, Format format);

}  // namespace perch
