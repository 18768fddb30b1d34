#pragma once

// Validated ROA payloads (RFC 6811, 2), in one sorted array. A table never changes: an update makes another,
// so that a host's sandboxes can read one while a second thread builds the next.

#include <vector>

#include "base/address.h"
#include "base/result.h"
#include "config/policy.h"

namespace perch::rpki {

struct Vrp {
  Prefix prefix;  // without host bits
  uint8_t max_length = 0;
  config::Asn asn = 0;
};

class VrpTable {
 private:
  struct Entry {
    uint64_t high = 0;
    uint64_t low = 0;
    config::Asn asn = 0;
    // One more than the index of the last entry of the longest prefix that strictly contains this one.
    uint32_t parent = 0;
    Family family{};
    uint8_t length = 0;
    uint8_t max_length = 0;
    bool is_withdrawal = false;  // only among Changes

    explicit Entry(const Vrp& vrp);
    [[nodiscard]] auto prefix() const { return std::tie(family, high, low, length); }
    [[nodiscard]] auto key() const { return std::tie(family, high, low, length, asn, max_length); }
    [[nodiscard]] uint64_t short_key() const { return uint64_t{raw(family)} << 63 | high >> 1; }
    [[nodiscard]] bool covers(const Entry& other) const;
  };

 public:
  class Changes {
   public:
    void announce(const Vrp& vrp) { entries_.emplace_back(vrp); }
    void withdraw(const Vrp& vrp) { entries_.emplace_back(vrp).is_withdrawal = true; }
    [[nodiscard]] size_t size() const { return entries_.size(); }

   private:
    friend class VrpTable;
    std::vector<Entry> entries_;
  };

  enum class Conflict : uint8_t { duplicate_announcement, unknown_withdrawal };

  [[nodiscard]] Result<VrpTable, Conflict> with(Changes changes) const;

  // No entry allows an `origin` of zero.
  [[nodiscard]] config::Validity validate(const Prefix& prefix, config::Asn origin,
                                          bool ignores_max_length = false) const;

  [[nodiscard]] std::vector<Vrp> all() const;

  // Equal on all hosts that have the same entries, and never zero.
  [[nodiscard]] uint64_t digest() const { return digest_ | 1; }
  [[nodiscard]] size_t size() const { return entries_.size(); }

 private:
  void append(const Entry& entry);
  [[nodiscard]] size_t count_up_to(const Entry& route) const;

  std::vector<Entry> entries_;   // by key()
  std::vector<uint64_t> index_;  // the short keys of a sample of them, which fits the processor's cache
  uint64_t digest_ = 0;
};

}  // namespace perch::rpki
