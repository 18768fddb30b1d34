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
  Audit(Ledger& ledger, const Stored& stored);

  void add(Time now, const AuditRecord& record);

  // Puts a backup's records before those that a blank site has made.
  void restore(const std::map<uint64_t, AuditRecord>& earlier);

  // Notes that a token reads a customer's capture, and will until `until`. True if it was not reading it yet.
  bool begins_capture(Time now, CustomerId customer, const std::string& token, Time until);

  // By sequence number.
  [[nodiscard]] const std::map<uint64_t, AuditRecord>& records() const { return records_; }

 private:
  enum class Kind : uint8_t { change, capture, denial, refusal };

  static Kind kind_of(const AuditRecord& record);
  [[nodiscard]] uint64_t next_sequence() const { return records_.empty() ? 1 : records_.rbegin()->first + 1; }
  void store(uint64_t sequence, const AuditRecord& record);

  Ledger& ledger_;
  std::map<uint64_t, AuditRecord> records_;

  // Apart, so that a flood of one kind cannot push out another.
  std::map<Kind, std::deque<uint64_t>> kept_;
  std::map<std::string, TokenBucket> denied_;  // by token, so that one cannot hide another's
  std::map<std::pair<CustomerId, std::string>, Time> capturing_until_;
};

}  // namespace perch::controller
