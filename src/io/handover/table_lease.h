#pragma once

// Puts the leases that each customer's ownership::GateFsm decides on where the fast path reads them. The FIB
// has one slot of time for each grantor, and a customer's lease names slots. So a renewal is one store,
// however many customers it is for.

#include <functional>
#include <map>

#include "fib/vrf.h"
#include "node/deputy_lease.h"
#include "node/link.h"
#include "ownership/gate_fsm.h"
#include "proto/control.pb.h"

namespace perch::io {

// All grantors of one I/O node.
class Grantors {
 public:
  // `flush` sends the packets that this thread has forwarded and still holds in a batch.
  Grantors(fib::Fib& fib, const ownership::LinkLeases& links, std::function<void()> flush)
      : fib_(fib),
        links_(links),
        flush_(std::move(flush)),
        deputy_(std::make_shared<node::DeputyLease>(std::bind_front(&Grantors::renew, this))) {}
  Grantors(const Grantors&) = delete;
  ~Grantors() { deputy_->close(); }

  [[nodiscard]] const std::shared_ptr<node::DeputyLease>& deputy() const { return deputy_; }

  void on_heard(const node::Link& peer);

  // A leader's renewals are for the customers that it has assigned on the same stream.
  void on_new_leader() { leaders_ = {leaders_.generation + 1}; }
  void on_lead(Time now, const proto::Lead& lead);
  [[nodiscard]] ownership::LeadersLeases leaders_leases(Time now, const proto::Assign& order) const;

  void poll(Time now);

 private:
  friend class TableLease;

  struct Slot {
    fib::Grantor number{};
    size_t users = 0;
  };

  fib::Grantor acquire(const ownership::Grantor& grantor);
  void release(const ownership::Grantor& grantor);
  void renew(Incarnation node, const wire::LeaseRenewal& renewal);  // on the deputy's thread too
  [[nodiscard]] wire::LeaseRenewal leaders_renewal() const;

  fib::Fib& fib_;
  const ownership::LinkLeases& links_;
  std::function<void()> flush_;
  std::shared_ptr<node::DeputyLease> deputy_;
  std::map<ownership::Grantor, Slot> slots_;  // which come and go under the deputy's lock
  wire::LeaseRenewal leaders_;
  Time ran_at_{};
};

// One customer's lease. The Vrf may come and go.
class TableLease final : public ownership::TableControl {
 public:
  TableLease(Grantors& grantors, const std::unique_ptr<fib::Vrf>& vrf) : grantors_(grantors), vrf_(vrf) {}
  TableLease(const TableLease&) = delete;
  ~TableLease() override { set_lease({}); }

  void set_lease(const ownership::Lease& lease) override;

  // Call after the Vrf may have been made or destroyed.
  void follow_vrf(ownership::GateFsm& gate);

 private:
  Grantors& grantors_;
  const std::unique_ptr<fib::Vrf>& vrf_;
  ownership::Lease lease_;
  fib::Lease slots_;
};

}  // namespace perch::io
