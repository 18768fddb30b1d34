#pragma once

// A table's routes as a gate needs them: what Table::lookup() and lookup_from_backbone() would make of each.

#include "routing/table.h"

namespace perch::routing {

// Valid until the table next changes.
struct FibEntry {
  // Entries of one copy of a table that have the same id are equal, whenever they were read.
  using Id = std::tuple<uint64_t, uint64_t, bool, bool, bool>;

  std::span<const NextHop> next_hops;      // none if the prefix has no route
  std::span<const NextHop> own_next_hops;  // the customer's own, if those lead to the backbone
  bool allows_transit = false;             // a packet from the backbone may take `next_hops` back to it
  Id id;
  bool is_local = false;     // its best path is a connected or a static route
  bool is_floating = false;  // and one that gives way to BGP
};

class FibReader {
 public:
  // `targets` are as for Table::lookup_from_backbone().
  FibReader(const Table& table, std::span<const ExtendedCommunity> targets)
      : table_(*table.state_), targets_(targets) {}

  // Whether each route that the table was given has had its effects, such as filtering the Internet's.
  [[nodiscard]] static bool is_settled(const Table& table);

  // The longest match among the accepted paths that lead to `pe`, best or not.
  [[nodiscard]] Match lookup_at_pe(const IpAddress& destination, Ipv4Address pe) const;
  // The tenant of that path. Empty if there is no such path, or it names none.
  [[nodiscard]] std::string tenant_at_pe(const IpAddress& destination, Ipv4Address pe) const;
  // Whether the paths that forward to it have all of those targets. False for no targets.
  [[nodiscard]] bool carries_all(const IpAddress& destination,
                                 std::span<const ExtendedCommunity> targets) const;

  void prefetch(const Prefix& prefix) const;
  [[nodiscard]] FibEntry find(const Prefix& prefix) const;
  [[nodiscard]] bool has_route_with_bfd(const Prefix& prefix) const;  // in use or not

  // In order, until the visitor returns false. Returns the prefix that it refused.
  using Visitor = absl::FunctionRef<bool(const Prefix&, const FibEntry&)>;
  [[nodiscard]] std::optional<Prefix> visit(const Prefix& from, Visitor visitor) const;

 private:
  [[nodiscard]] FibEntry entry_of(uint64_t value) const;

  TableState& table_;
  std::span<const ExtendedCommunity> targets_;
};

}  // namespace perch::routing
