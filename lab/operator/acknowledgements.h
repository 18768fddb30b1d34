#pragma once

// Checks the API's answers to changes of config against each other.

#include <mutex>
#include <set>

#include "lab/model/config.h"
#include "lab/operator/api.h"
#include "lab/operator/history.h"

namespace perch::lab {

// One site's. Any thread may call.
class Acknowledgements {
 public:
  // To be read before a request is made, and given back with its answer.
  [[nodiscard]] uint64_t highest_revision() const;

  // Each change must get a revision of its own, above all that were acknowledged before it was requested.
  void check_revision(Duration now, CustomerIndex customer, const Json& answer, uint64_t highest_before);

  // The answer's diff must show that the change replaced `previous`, which was acknowledged.
  void check_replaced(Duration now, CustomerIndex customer, const Json& answer, ConfigVersion previous);

  void write_to(History& history) const;

 private:
  mutable std::mutex mutex_;
  std::set<uint64_t> revisions_;
  std::vector<BadRevision> bad_revisions_;
  std::vector<CoveredChange> never_stored_;
};

}  // namespace perch::lab
