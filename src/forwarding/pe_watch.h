#pragma once

// Finds out which of the other PEs have died. Reflectors keep the routes of a sandbox for nearly two minutes,
// for its replacement's sake, and do not say which they hold as stale.
//
// A probe is an Extended Echo Request (RFC 8335). Sandboxes answer it, and other routers only if they are
// told to. So a PE that has never answered is not taken for silent, unless its routes say that it is a
// sandbox.

#include "forwarding/neighbours.h"
#include "routing/table.h"
#include "routing/vouched_pes.h"
#include "wire/pe_probe.h"

namespace perch::forwarding {

class PeWatch {
 public:
  static constexpr size_t kMostPes = 32768;  // more than there are customers in all sites
  static constexpr Duration kInterval = 3s;
  static constexpr Duration kRetryInterval = 1s;
  static constexpr Duration kLeastGap = 100ms;  // between polls
  static constexpr size_t kMostProbesInAPoll = 80;

  void on_reply(Time now, Ipv4Address from, Bytes body = {});

  // Sends the probes that are due, to the PEs of the table that nobody vouches for.
  void poll(Time now, const routing::RemotePes& in_table, const Interfaces& interfaces,
            Neighbours& neighbours, wire::FrameSink& out,
            const std::optional<routing::VouchedPes>& vouched = {});
  void poll_soon() { poll_at_ = polled_at_; }
  [[nodiscard]] Time next_deadline(const routing::RemotePes& in_table) const;

  [[nodiscard]] bool watches(Ipv4Address address) const {
    return std::ranges::binary_search(pes_, address, {}, &Pe::address);
  }
  [[nodiscard]] std::vector<routing::SilentPe> silent() const;
  [[nodiscard]] std::vector<routing::RestartedPe> restarted() const;

  // Our own answers tell of the fault after which we last restarted the sessions.
  void note_own_fault(Time fault) { own_fault_ = fault; }
  [[nodiscard]] Buffer body_of_reply(Time now) const;
  [[nodiscard]] size_t memory_bytes() const { return pes_.size() * sizeof(Pe); }

  template <class Archive>
  void fields(Archive& a) {
    a(pes_, next_probed_, polled_at_, poll_at_, own_fault_);
  }

 private:
  struct Pe {
    Ipv4Address address;
    uint8_t unanswered = 0;
    bool is_sandbox = false;
    bool was_heard = false;
    Time heard_at{};  // or else found in the table
    Time probed_at{};
    std::optional<std::pair<Time, Time>> faults;  // the first and the last that it has lately told of
  };

  [[nodiscard]] static bool is_silent(const Pe& pe);
  [[nodiscard]] static bool is_retried(const Pe& pe);
  [[nodiscard]] static Time due_at(const Pe& pe);
  void follow(Time now, const routing::RemotePes& in_table);

  std::vector<Pe> pes_;       // in order
  uint32_t next_probed_ = 0;  // if not all that were due had their turn
  Time polled_at_{};
  Time poll_at_ = kNever;
  std::optional<Time> own_fault_;
};

// Each attempt takes another flow, and so other gateways. A sandbox that has missed a probe is asked through
// the tunnel as well, as its packets go.
void probe_pe(Time now, Ipv4Address pe, wire::ProbeFor purpose, uint8_t attempt, bool is_missing_sandbox,
              const Interfaces& interfaces, Neighbours& neighbours, wire::FrameSink& out);
void ping_pe(Time now, Ipv4Address pe, const Interfaces& interfaces, Neighbours& neighbours,
             wire::FrameSink& out);

}  // namespace perch::forwarding
