#pragma once

// One customer's part of a Fib. Its packets are forwarded while it has a table, is usable, and has a lease.
// Otherwise they are punted.
//
// A call that takes something away returns only once no lane can still be going by it.

#include "base/result.h"
#include "fib/bfd_records.h"
#include "fib/circuits.h"
#include "fib/forbidden.h"
#include "fib/update.h"

namespace perch::fib {

class Vrf {
 public:
  // Null if the Fib has no room for it.
  static std::unique_ptr<Vrf> create(Fib& fib, const config::Router& config);
  Vrf(const Vrf&) = delete;
  ~Vrf();

  // Applies to the present table and to any that is being built. Circuits that keep their VNI keep their
  // counters and policers. False if the Fib has no room, and then the Vrf must be destroyed.
  [[nodiscard]] bool configure(const config::Router& config);

  // --- The table

  // Updates go to a new, empty table from now on, while packets go by the old one.
  void begin_table();
  // Swaps that in, if one has been begun.
  void commit_table();

  // What the present table has is stale from now on, until an update sets it again, and no group is defined.
  // A table that was being built is dropped. If there is no table, an empty one takes its place.
  void begin_overlay();
  // Removes what is stale, in the course of Fib::poll().
  void sweep();
  // Likewise, but only a part of it. A later call takes the place of one that has yet to be worked through.
  void remove_last_routes(Forbidden forbidden);
  // Likewise, a router as their next hop. A route that has no other is removed.
  void disable_next_hop(Vni circuit, const IpAddress& address);

  // Fails if no table has been begun, the update is unsound, or the customer would take more of the Fib than
  // it leaves free, also in the overflow. A part of it may have been applied then, so the caller should
  // clear().
  Result<> apply(Time now, const Update& update);

  // Drops all tables.
  void clear();

  // Tables that outgrow the kernel's block go on in the Fib's overflow, and only user space forwards by them.
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }
  // Such a table still has a part in the block, which is of no use there, or it would now fit with ease.
  // The table that replaces it begins where it belongs.
  [[nodiscard]] bool is_misplaced() const;

  // --- Whether it is used

  // Whether the table is recent enough. False at first.
  void set_usable(bool is_usable);
  // The circuits whose packets are punted all the same, in order. Name a new one before configure() does.
  void set_dark(std::vector<Vni> circuits) { circuits_.set_dark(std::move(circuits)); }
  // Whether kernel programs may forward too, or the I/O node must see every frame. False at first.
  void allow_kernel(bool is_allowed);
  // Allows them, but each flow only once note_sent() covers all that they have passed up; see Takeover.
  void begin_takeover(absl::FunctionRef<Time()> now);
  void note_sent(Time passed_until);
  [[nodiscard]] bool is_taking_over() const { return takeover_began_at_.has_value(); }
  void set_lease(const Lease& lease);
  void fence() { set_lease({}); }

  [[nodiscard]] bool forwards(Time now) const;
  [[nodiscard]] bool has_lease(Time now) const;
  [[nodiscard]] bool has_table() const { return table_ != nullptr; }
  [[nodiscard]] bool is_usable() const { return is_usable_; }
  [[nodiscard]] bool allows_kernel() const { return allows_kernel_; }

  BfdRecords& bfd() { return bfd_; }

  // --- Reading

  // Calls `add` for each circuit that has counted anything since the last call, removed ones too.
  void take_counts(absl::FunctionRef<void(const Counts&)> add) { circuits_.take_counts(add); }

  // For Packet::vrf.
  [[nodiscard]] Ref record() const { return circuits_.vrf(); }
  // For Packet::in. It lasts until the next configure().
  [[nodiscard]] Ref find_circuit(Vni vni) const { return circuits_.find(vni); }

  // For a packet from that PE, or with none from a circuit.
  [[nodiscard]] Lookup look_up(Time now, const IpAddress& address, Ipv4Address sender = {}) const;

  // Nothing unless it is resolved.
  // Zero unless that is the MAC of an ASBR that may send to the customer.
  [[nodiscard]] Ipv4Address asbr_with(const MacAddress& mac) const;

  [[nodiscard]] std::optional<Neighbour> find_neighbour(Vni circuit, const IpAddress& address) const;

  // Up to `limit` of the neighbours that are stale, in order.
  [[nodiscard]] std::vector<Neighbour> last_neighbours(const Neighbour& after, size_t limit) const;

  // A page of the entries that are stale, as an update for another node's table. Moves `at` beyond them.
  [[nodiscard]] Update read_last_entries(Time now, Bookmark& at) const;

  [[nodiscard]] size_t routes() const;
  [[nodiscard]] size_t bytes() const;

 private:
  friend class Fib;

  Vrf(Fib& fib, CustomerId customer);

  [[nodiscard]] bool make_room(size_t size, bool is_limited);
  [[nodiscard]] bool would_fit_block() const;
  void refresh();
  void publish_stages();
  Takeover& takeover();

  Fib& fib_;
  Circuits circuits_;
  VrfRecord& record_;
  BfdRecords bfd_;
  std::unique_ptr<Table> table_;
  std::unique_ptr<Table> next_table_;
  Lease lease_;
  bool is_usable_ = false;
  bool allows_kernel_ = false;
  bool has_overflowed_ = false;
  bool is_returning_ = false;  // the next table is all in the block, though the present one is not
  std::optional<Time> takeover_began_at_;
};

}  // namespace perch::fib
