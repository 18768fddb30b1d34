#pragma once

// Graceful restart as the restarting side. A border restarts with no routes, and its End-of-RIB removes those
// that its peers have kept. So it must know when it has them all again, and each step waits for the last:
//
//   every client has named its targets  ->  peers outside are told that our memberships are complete
//   every client has sent its table     ->  peers outside get End-of-RIB
//   and so has every peer outside       ->  clients get End-of-RIB
//
// No step waits for a later step of another site's border, so two sites can restart together.

#include <set>

#include "bgp/told_peers.h"
#include "border/timing.h"

namespace perch::border {

class Restart {
 public:
  enum class Stage : uint8_t { awaiting_memberships, awaiting_clients, awaiting_outside, whole, over };

  Restart() = default;
  // With no list of the clients, it waits for as long as it may.
  Restart(Time now, Time fault, const std::vector<bgp::KnownClient>* clients, Duration patience);

  void await_client(Ipv4Address client);
  void await_outside(Ipv4Address peer);
  void on_memberships(Ipv4Address client) { memberships_.erase(client); }
  void on_table(Ipv4Address peer);  // or it will send none

  // `is_told`: no peer outside can hold routes from before the fault, nor has yet to be sent its table.
  void advance(Time now, bool is_told);
  [[nodiscard]] Time next_deadline() const;

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] bool active() const { return stage_ != Stage::over; }
  // The earliest time at which a route that the last owner passed on can have died.
  [[nodiscard]] Time fault() const { return fault_; }
  [[nodiscard]] bool knows_clients() const { return knows_clients_; }
  [[nodiscard]] const std::set<Ipv4Address>& awaited_clients() const { return clients_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(memberships_, clients_, outside_, fault_, began_, stage_, knows_clients_);
    archive.require(stage_ <= Stage::over);
  }

 private:
  std::set<Ipv4Address> memberships_;  // each of these three holds the peers that are awaited
  std::set<Ipv4Address> clients_;
  std::set<Ipv4Address> outside_;
  Time fault_ = kNever;
  Time began_{};
  Stage stage_ = Stage::over;
  bool knows_clients_ = true;
};

}  // namespace perch::border
