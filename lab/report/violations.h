#pragma once

#include "lab/report/report.h"

namespace perch::lab {

inline constexpr size_t kMostEntriesOfAKind = 20;

// The report's list of what was broken. Of those that name a customer, it keeps the first few of each
// promise.
class Violations {
 public:
  Violations(const Plan& plan, Duration end) : plan_(plan), end_(end) {}

  // With no time, it was found at the end of the run.
  void add(std::string_view promise, std::optional<CustomerIndex> customer, std::optional<Duration> at,
           const std::string& evidence) {
    if (customer && ++entries_[promise] > kMostEntriesOfAKind) return;
    list_.push_back({{"promise", promise},
                     {"customer", customer ? Report(full_name(plan_.customer(*customer))) : Report()},
                     {"at_s", std::round(to_millis(at.value_or(end_))) / 1000},
                     {"evidence", evidence}});
  }

  [[nodiscard]] const Report& list() const { return list_; }

 private:
  const Plan& plan_;
  Duration end_;
  Report list_ = Report::array();
  std::map<std::string_view, size_t> entries_;
};

}  // namespace perch::lab
