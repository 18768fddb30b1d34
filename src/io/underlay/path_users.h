#pragma once

// Which customers use which switches at this node. That sets how fast each path is probed, and with whom it
// is compared. In turn, the findings become what each customer's ownership::GateFsm needs to know.

#include "io/underlay/path_comparison.h"

namespace perch::io {

class PathUsers {
 public:
  enum class Seat : uint8_t { other, next_gate, gate };

  struct Use {
    Seat seat = Seat::other;
    std::optional<ownership::Process> partner;  // a gate's standby, or a standby's gate
    std::vector<Ipv4Address> switches;          // sorted
    std::vector<Ipv4Address> of_circuits;       // those of them that the customer's own circuits have
    Duration bfd_silence = Duration::max();

    bool operator==(const Use&) const = default;
  };

  PathUsers(Reachability& paths, node::Fabric& fabric) : paths_(paths), fabric_(fabric) {}

  PathComparison& comparison() { return comparison_; }

  // One with no switches removes the customer.
  void set(Time now, CustomerId customer, Use use);

  // Call it after Reachability::poll(). Returns the customers that have something to do at once. The others
  // see a change when they are next attended to, so a switch that falters does not keep its gates busy.
  std::vector<CustomerId> poll(Time now);

  // Nothing if they cannot have changed since the last call for that customer.
  std::optional<ownership::SwitchPaths> take_new_paths(CustomerId customer);
  [[nodiscard]] ownership::SwitchPaths paths_of(CustomerId customer) const;

  // At a standby, for the complaint of a gate that cannot reach it to compare paths. Takes out the switches
  // that have not answered this node while the complaint went on.
  void discount_losses(Time now, Incarnation from, ownership::SwitchPaths& complaint);

 private:
  struct User {
    Use use;
    std::optional<uint64_t> version;  // of the paths that it was last given
  };
  struct Gated {
    std::set<CustomerId> customers;
    std::multiset<Duration> bfd_silences;
  };
  struct Complaint {
    Time first_at{};
    Time last_at{};
  };

  void count(CustomerId customer, const Use& use, int change);
  [[nodiscard]] bool misses_standby(const Use& use) const;

  Reachability& paths_;
  node::Fabric& fabric_;
  PathComparison comparison_{paths_, fabric_};
  absl::flat_hash_map<CustomerId, User> users_;
  std::map<Ipv4Address, Gated> gated_;
  std::map<std::pair<Incarnation, Ipv4Address>, Complaint> complaints_;
};

struct Customer;
PathUsers::Use use_of_paths(const Customer& customer, Incarnation self);

}  // namespace perch::io
