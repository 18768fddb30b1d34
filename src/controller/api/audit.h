#pragma once

// Who asked for which change, and who was turned away. The latest entries are in etcd, written along with the
// change itself. Every entry is in the leader's log too, for keeping, once etcd has answered.

#include "base/token_bucket.h"
#include "controller/api/api.h"
#include "controller/store/ledger.h"

namespace perch::controller {

// Takes only named fields from the bodies, none of which can hold a secret.
AuditRecord describe(const Request& request, const Response& response, int64_t unix_s);

// What a change of config did.
std::string summary_of(const RevisionRecord& revision);

class Audit {
 public:
  // The status of a change that a node has been asked to make, and has not said that it has made.
  static constexpr int kPassedOn = 202;

  Audit(Ledger& ledger, const Stored& stored);

  // Returns its sequence number, or zero for a denial that is left out.
  uint64_t add(Time now, const AuditRecord& record);

  // For a record with kPassedOn, once the node has answered.
  void settle(uint64_t sequence, int status, std::string_view remark);

  // Puts a backup's records before those that a blank site has made.
  void restore(const std::map<uint64_t, AuditRecord>& earlier);

  // Notes that a token reads a customer's capture, and will until `until`. True if it was not reading it yet.
  bool begins_capture(Time now, CustomerId customer, const std::string& token, Time until);

  // By sequence number.
  [[nodiscard]] const std::map<uint64_t, AuditRecord>& records() const { return records_; }

 private:
  enum class Kind : uint8_t { change, capture, denial, refusal };

  // The sequence numbers of one kind, the oldest first.
  struct Kept {
    std::deque<uint64_t> latest;
    // By token. Whoever has the most of these loses one first, so a flood pushes out only its sender's own.
    std::map<std::string, std::deque<uint64_t>> earlier;
    size_t earlier_count = 0;
  };

  static Kind kind_of(const AuditRecord& record);
  [[nodiscard]] uint64_t next_sequence() const { return records_.empty() ? 1 : records_.rbegin()->first + 1; }
  [[nodiscard]] bool is_within_ration(Time now, const AuditRecord& denial);
  void store(uint64_t sequence, const AuditRecord& record);
  void keep(uint64_t sequence);

  Ledger& ledger_;
  std::map<uint64_t, AuditRecord> records_;

  // Apart, so that a flood of one kind cannot push out another.
  std::map<Kind, Kept> kept_;
  // By token and address, so that one client cannot hide another's.
  std::map<std::pair<std::string, std::string>, TokenBucket> denied_;
  std::map<std::pair<CustomerId, std::string>, Time> capturing_until_;
};

}  // namespace perch::controller
