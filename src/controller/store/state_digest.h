#pragma once

// A checksum of all that is stored under keys::kState. A record's own checksum cannot show that the record is
// missing, or that an earlier version has taken its place, and etcd checks neither its keys nor its pages.
//
// The digest is kept in the leader key, which every transaction rewrites. A release that does not keep it up
// leaves it out of that key as it takes the lead, so it is never stale.

#include <map>

#include "controller/store/store.h"

namespace perch::controller {

class StateDigest {
 public:
  explicit StateDigest(const Listing& state);

  void write(const std::string& key, std::optional<std::string_view> value);  // null erases
  [[nodiscard]] uint64_t value() const { return sum_; }

  // Fails if the leader key has a digest, and it is not this one.
  [[nodiscard]] Result<> check(std::optional<uint64_t> recorded) const;

 private:
  std::map<std::string, uint64_t> hashes_;
  uint64_t sum_ = 0;
};

}  // namespace perch::controller
