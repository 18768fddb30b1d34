#pragma once

// The standbys that a customer has had which did not reach the rest of its term. Nobody tests a link that no
// term uses, so only another try can show that one is mended. The tries come less and less often.

#include <algorithm>
#include <array>
#include <map>

#include "base/time.h"
#include "ownership/term.h"

namespace perch::controller {

class CutStandbys {
 public:
  // Again and again, for as long as the standby of `members` is cut off.
  void add(Time now, const ownership::Members& members) {
    if (company_ != company_of(members)) *this = {};
    company_ = company_of(members);
    if (now > added_at_ + kLongestTry) since_ = now;
    added_at_ = now;
    Entry& entry = entries_[members.standby->incarnation];
    if (entry.wait == 0s || entry.is_due) entry.wait = std::clamp(4 * entry.wait, kFirstWait, kLongestWait);
    entry = {entry.wait, now + entry.wait};
  }

  void tick(Time now) {
    std::erase_if(entries_, [now](const auto& each) { return now > each.second.due_at + kLongestWait; });
    for (auto& [standby, entry] : entries_) entry.is_due = now >= entry.due_at;
  }

  [[nodiscard]] bool contains(Incarnation standby, const ownership::Members& members) const {
    const auto found = entries_.find(standby);
    return found != entries_.end() && !found->second.is_due && company_ == company_of(members);
  }

  // For how long every standby has been cut off, the tries of others included.
  [[nodiscard]] Duration lasted(Time now, const ownership::Members& members) const {
    return company_ == company_of(members) && now <= added_at_ + kLongestTry ? added_at_ - since_
                                                                             : Duration{};
  }

 private:
  static constexpr Duration kLongestTry = 3s;
  static constexpr Duration kFirstWait = 20s;
  static constexpr Duration kLongestWait = 10min;

  using Company = std::array<Incarnation, 3>;
  struct Entry {
    Duration wait{};
    Time due_at{};
    bool is_due = false;
  };

  static Company company_of(const ownership::Members& members) {
    return {members.gate.incarnation, members.owner.incarnation,
            members.shadow ? members.shadow->incarnation : Incarnation{}};
  }

  Company company_{};
  Time since_{};
  Time added_at_ = Time::min();
  std::map<Incarnation, Entry> entries_;
};

}  // namespace perch::controller
