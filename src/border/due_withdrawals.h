#pragma once

// The withdrawals of dead routes that a peer outside has yet to acknowledge: for how long they may wait for
// the recovery's budget, by when they must arrive, and whether they will. Rules 10 and 11 of
// docs/restarts.md.

#include <map>

#include "bgp/channel.h"
#include "border/rib.h"

namespace perch::border {

class DueWithdrawals {
 public:
  void add(Time now, TableKey key, Time paced_until, Time by);
  void on_acknowledged(size_t bytes);

  enum class Verdict : uint8_t { go_on, reset };
  // After a reset, End-of-RIB would do their work. It would be forced at `end_of_rib_by`, or when they are
  // due.
  Verdict poll(Time now, Rib& rib, Ipv4Address peer, const bgp::Channel& channel, Time end_of_rib_by);

  [[nodiscard]] Time next_deadline() const { return check_at_; }
  [[nodiscard]] Time due_by() const;
  [[nodiscard]] const Rib::PacedTables& paced() const { return paced_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(queued_, written_by_, written_bytes_, check_at_);
    archive.advisory(paced_, measured_from_, measured_bytes_);
  }

 private:
  bool is_table_sooner(Time now, const Rib& rib, Ipv4Address peer, Time end_of_rib_by);

  std::map<TableKey, Time> queued_;  // in the RIB
  Rib::PacedTables paced_;           // those of them that may wait
  Time written_by_ = kNever;         // of those in the send buffer,
  uint64_t written_bytes_ = 0;       // which are within so many of its bytes
  Time check_at_ = kNever;
  Time measured_from_ = kNever;  // since then the peer has set the pace,
  uint64_t measured_bytes_ = 0;  // and taken so much
};

}  // namespace perch::border
