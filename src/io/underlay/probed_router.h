#pragma once

// One router behind a switch, as one I/O node's probes find it.
//
// A reply shows nothing of its probe but the source MAC address. So a probe comes from one of a few
// addresses, drawn at random, and the address changes only once it has been answered. A router that cannot
// hear the probes would have to guess, and one that guesses wrong is not believed for a while.
//
// Replies come in order. So once a probe from the next address has been answered, the replies that are still
// missing are lost, and not merely late.

#include "base/random.h"
#include "io/underlay/path_probe.h"
#include "io/underlay/source_ports.h"
#include "node/link_verdict.h"

namespace perch::io {

class ProbedRouter {
 public:
  static constexpr int kMissesUntilSilent = 10;

  struct Reply {
    bool was_awaited = false;
    // If the reply shows that the path works now: what became of the probes from the address before.
    std::optional<node::ProbeCount> settled;
    std::optional<uint8_t> settled_port;  // that was on trial with the first of them
  };

  explicit ProbedRouter(const ProbeTarget& its_target) : target(its_target) {}

  // Returns the numbers of the address and port to send it from. A probe that follows an overdue one makes
  // that a miss.
  struct Source {
    uint8_t address = 0;
    uint8_t port = 0;
  };
  Source note_probe(Time now, Duration slack, Random& random, SourcePorts& ports);
  // An echo has no `from`.
  Reply take_reply(Time now, uint8_t address, std::optional<MacAddress> from);

  // A unicast probe spares the other stations. A broadcast finds a router whose MAC address has changed.
  [[nodiscard]] std::optional<MacAddress> probe_destination() const {
    return is_responsive() && misses_ % 3 != 2 ? mac_ : std::nullopt;
  }

  [[nodiscard]] MacAddress mac() const { return mac_.value(); }
  [[nodiscard]] int misses() const { return misses_; }  // in a row
  [[nodiscard]] bool is_overdue(Time now) const { return now >= overdue_at_; }
  [[nodiscard]] bool has_answered() const { return mac_.has_value(); }
  [[nodiscard]] bool is_alive() const { return has_answered() && misses_ < 2; }
  [[nodiscard]] bool is_responsive() const { return has_answered() && misses_ < kMissesUntilSilent; }
  [[nodiscard]] bool has_stopped_echoing() const { return trial_echoes >= kMissesUntilSilent; }
  [[nodiscard]] bool has_missed_within(Time now, int answers) const {
    return is_overdue(now) || answers_since_miss_ < answers;
  }

  // The shortest of its latest ones, as a loss or a queue only adds to it.
  [[nodiscard]] Duration round_trip() const { return std::ranges::min(round_trips_ms_) * 1ms; }
  [[nodiscard]] Duration timeout(Duration slack) const { return slack + round_trip() * 5 / 4; }

  [[nodiscard]] Time probed_at() const { return used_at_[address_]; }

  // When the first of the probes that were last answered was sent.
  [[nodiscard]] Time proven_at() const { return proven_at_; }

  ProbeTarget target;
  bool is_in_use = false;  // it was alive when the path last worked, so the regular probes go to it in turn
  bool is_gateway = false;
  bool is_echoed = false;  // it has returned an echo, and this node can send more; see echo.h
  Time arp_sent_at{};
  std::optional<int> trial_echoes;  // since it last returned an echo, if it ever has

 private:
  uint8_t address_ = 0;
  uint8_t previous_address_ = 0;
  std::array<Time, kProbeAddresses> used_at_{};
  node::ProbeCount present_;
  node::ProbeCount previous_;
  std::optional<uint8_t> port_on_trial_;
  std::optional<uint8_t> previous_port_on_trial_;
  int misses_ = 0;
  int64_t answers_since_miss_ = INT32_MAX;
  int distrust_ = 0;                    // in probes
  std::optional<uint8_t> wrong_guess_;  // the latest
  std::optional<MacAddress> mac_;
  Time asked_at_{};  // first, from the present address
  Time overdue_at_ = kNever;
  Time proven_at_{};
  std::array<uint16_t, 4> round_trips_ms_{};
};

}  // namespace perch::io
