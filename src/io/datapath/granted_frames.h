#pragma once

// Copies of the frames whose packets wait at an owner for a neighbour, for its successor if it fails.
//
// Whatever comes of such a packet passes this gate as a sequel, which ends the copy. That holds too after a
// handover has taken the packet to another owner. Once the copy has been sent again, no sequel of the first
// packet passes. So no packet leaves twice.

#include <map>

#include "base/time.h"
#include "io/datapath/backlog.h"

namespace perch::io {

class GrantedFrames {
 public:
  // `owner` is the epoch of the host that keeps the packet. There may be no room.
  void keep(Time now, CustomerId customer, Epoch owner, wire::Ticket ticket, const wire::Frame& frame);

  // `is_early` if the sequel has overtaken the word that the packet is kept. Returns whether it may leave.
  bool on_sequel(Time now, CustomerId customer, Epoch owner, wire::Ticket ticket, bool is_early);

  // How an owner has come to follow the last that this gate let out.
  enum class Succession : uint8_t { failure, handover, by_other_gate };

  // The customer's frames go to an owner of that epoch. Returns those that it must be sent again.
  [[nodiscard]] Backlog on_owner(Time now, CustomerId customer, Epoch owner, Succession how);

  // That keeps the packets of the customer's copies. Zero if there are none.
  [[nodiscard]] Epoch owner_of(CustomerId customer) const {
    const auto found = by_customer_.find(customer);
    return found != by_customer_.end() ? found->second.owner : Epoch{};
  }

  void sweep(Time now);
  [[nodiscard]] bool empty() const { return by_customer_.empty(); }

 private:
  struct Copy {
    Time since;
    wire::Port port;
    Buffer frame;  // empty if the packet has left
    bool is_sent_again = false;
  };
  struct Copies {
    Epoch owner{};
    std::map<wire::Ticket, Copy> by_ticket;
    size_t bytes = 0;
  };

  void add(CustomerId customer, Epoch owner, wire::Ticket ticket, Copy copy);
  void deduct(Copies& copies, const Copy& copy);

  std::map<CustomerId, Copies> by_customer_;
  size_t bytes_ = 0;
};

}  // namespace perch::io
