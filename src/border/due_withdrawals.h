#pragma once

// The withdrawals of dead routes that a peer outside has yet to acknowledge, and by when it must.

#include <map>

#include "bgp/channel.h"
#include "border/rib.h"

namespace perch::border {

class DueWithdrawals {
 public:
  void add(Time now, TableKey key, Time by);
  void on_acknowledged(size_t bytes);
  void poll(Time now, const Rib& rib, Ipv4Address peer, const bgp::Channel& channel);

  [[nodiscard]] Time next_deadline() const { return check_at_; }
  [[nodiscard]] Time due_by() const;

  template <class Archive>
  void fields(Archive& archive) {
    archive(queued_, written_by_, written_bytes_, check_at_);
  }

 private:
  std::map<TableKey, Time> queued_;  // in the RIB
  Time written_by_ = kNever;         // of those in the send buffer,
  uint64_t written_bytes_ = 0;       // which are within so many of its bytes
  Time check_at_ = kNever;
};

}  // namespace perch::border
