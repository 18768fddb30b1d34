#pragma once

// Watches the I/O nodes from outside, for promise 2. Each frame that one lets out is traced to the record
// that it came in, and so to a host and an epoch. What a gate forwards by itself is left to TableCheck.

#include <set>

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "bundles.h"
#include "machine.h"
#include "table_check.h"
#include "wire/fabric.h"
#include "wire/head.h"

namespace perch::sim {

class FenceCheck {
 public:
  using Complain = std::function<void(std::string)>;

  explicit FenceCheck(Complain complain) : complain_(std::move(complain)) {}

  void observe(const Machine& gate, runtime::Socket socket, bool sent, const Datagram& datagram);
  [[nodiscard]] uint64_t terms() const { return terms_; }

 private:
  struct Origin {
    CustomerId customer{};
    Epoch epoch{};
    Incarnation host{};
    Incarnation gate{};
    bool is_segment = false;
    Position position;  // of a segment
  };

  struct History {
    Epoch term{};   // the latest in which a frame left
    Epoch voice{};  // the latest epoch in which a segment did
    std::string gate;
    std::map<Epoch, Time> began_at;  // of each term
    Incarnation owner{};             // of `voice`, or of the latest even epoch
    Epoch owners_epoch{};
    Epoch predecessors_epoch{};  // the latest at which another host was the owner
    std::map<Epoch, Incarnation> senders;
    std::set<std::pair<Incarnation, Epoch>>
        left;                                   // each gate, with the terms that it has sent a LeaveAck for
    std::map<Incarnation, Epoch> latest_terms;  // in which each gate has let a frame out

    [[nodiscard]] bool has_left(Incarnation by, Epoch earlier) const;
  };

  void note_leave_ack(const wire::FabricHeader& header, const wire::Record& record);
  void note_origin(const Machine& gate, const wire::FabricHeader& header, const wire::Record& record);
  void on_let_out(const Machine& gate, Bytes frame);
  [[nodiscard]] static bool is_in_order(Time now, const History& history, const Origin& origin);
  void check(const Machine& gate, const Origin& origin, bool is_arp);

  // Equal frames can come from two epochs, one of them refused; any origin that is in order will do.
  struct Round {
    Time at;
    absl::flat_hash_map<size_t, std::vector<Origin>> origins;
  };

  Complain complain_;
  TableCheck tables_{complain_};
  BundleReader bundles_;
  uint64_t terms_ = 0;
  std::map<Ipv4Address, Round> rounds_;
  std::map<CustomerId, History> histories_;
};

}  // namespace perch::sim
