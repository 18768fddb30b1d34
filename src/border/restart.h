#pragma once

// Graceful restart as the restarting side. A border restarts with no routes, and its End-of-RIB removes those
// that its peers have kept. So it must know when it has them all again. It is told its clients and their
// targets, and no VPN waits for another where the peer's protocol allows that:
//
//   the clients that export a target have sent their tables  ->  other sites get End-of-RIB for that target
//   so have those of all that a client imports, and the peers outside  ->  that client gets End-of-RIB
//   every client has sent its table                          ->  peers outside get End-of-RIB
//
// What other sites get waits for nothing outside, so two sites can restart together.

#include <map>
#include <set>

#include "bgp/told_peers.h"
#include "border/path.h"
#include "border/timing.h"

namespace perch::border {

class Restart {
 public:
  enum class Stage : uint8_t { clients_unknown, awaiting_clients, awaiting_outside, whole, over };

  Restart() = default;
  // With no list of the clients, it waits for as long as it may.
  Restart(Time now, Time fault, const std::vector<bgp::KnownClient>* clients, Duration patience);

  void await_client(Ipv4Address client);  // that the list may have lacked
  void await_outside(Ipv4Address peer) { outside_.insert(peer); }
  void on_table(Ipv4Address peer);  // or it will send none

  // `is_told`: no peer outside can hold routes from before the fault, nor has yet to be sent its table.
  void advance(Time now, bool is_told);
  [[nodiscard]] Time next_deadline() const;

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] bool active() const { return stage_ != Stage::over; }
  // The earliest time at which a route that the last owner passed on can have died.
  [[nodiscard]] Time fault() const { return fault_; }

  // Whether routes with any target at all may be missing, and whether a client's with this one may.
  [[nodiscard]] bool awaits_every_target() const { return awaits_every_target_; }
  [[nodiscard]] bool awaits(Target target) const { return exporters_.contains(target); }
  // Those that were awaited and are no longer, in that order.
  [[nodiscard]] std::span<const Target> whole_targets() const { return whole_targets_; }
  // Each with the targets that it exports.
  [[nodiscard]] const std::map<Ipv4Address, std::vector<Target>>& awaited_clients() const { return clients_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(clients_, exporters_, whole_targets_, outside_, fault_, began_, stage_, awaits_every_target_);
    archive.require(stage_ <= Stage::over);
  }

 private:
  std::map<Ipv4Address, std::vector<Target>> clients_;
  std::map<Target, uint32_t> exporters_;  // among those clients
  std::vector<Target> whole_targets_;
  std::set<Ipv4Address> outside_;  // that are awaited
  Time fault_ = kNever;
  Time began_{};
  Stage stage_ = Stage::over;
  bool awaits_every_target_ = false;
};

}  // namespace perch::border
