#pragma once

// Rule 10, the part that costs for each link: every datagram renews all the leases that its sender has
// granted to its receiver. lease.h has the part for each customer.
//
// A grant names the link's *generation*, and is renewed only by datagrams of that generation. So a node takes
// a grant back by starting a new generation, which needs no word from the gate. The gate then asks again for
// its other customers, well before their leases run out.

#include <algorithm>

#include "base/ids.h"
#include "ownership/timing.h"
#include "wire/fabric.h"

namespace perch::ownership {

class LinkLease {
 public:
  // A process never uses a generation twice.
  explicit LinkLease(uint32_t generation = 0) : sent_{generation} {}

  // The peer has sent `stamp`, and has shown that it hears this node. A gate that does not hear its renewals
  // is given none, so that no successor has to wait for them.
  void extend(Time now, Time stamp, Duration length) {
    sent_.until = std::max(sent_.until, stamp + length);
    ends_at_ = std::max(ends_at_, now + with_clock_margin(length));
  }

  // Returns when the leases of `generation` will have run out. `next` is an unused generation.
  Time revoke(uint32_t generation, uint32_t next) {
    if (generation == sent_.generation) {
      sent_.generation = next;
      revoked_ends_at_ = ends_at_;
    }
    return revoked_ends_at_;
  }

  void on_renewal(Time now, wire::LeaseRenewal renewal) {
    renewal.until = std::min(renewal.until, now + kLongestLease);
    received_ = std::max(received_, renewal);
  }

  [[nodiscard]] Time ends_at() const { return ends_at_; }
  [[nodiscard]] const wire::LeaseRenewal& sent() const { return sent_; }
  [[nodiscard]] const wire::LeaseRenewal& received() const { return received_; }

 private:
  wire::LeaseRenewal sent_;
  wire::LeaseRenewal received_;
  Time ends_at_{};          // of `sent_`, by this node's clock
  Time revoked_ends_at_{};  // of the earlier generations
};

// The LinkLease of each of a node's links.
class LinkLeases {
 public:
  virtual ~LinkLeases() = default;

  // In which a grant to that gate would be made now.
  [[nodiscard]] virtual uint32_t lease_generation(Incarnation gate) const = 0;
  // As LinkLease::revoke().
  virtual Time revoke_leases(Incarnation gate, uint32_t generation) = 0;
  [[nodiscard]] virtual wire::LeaseRenewal renewal_from(Incarnation grantor) const = 0;
};

}  // namespace perch::ownership
