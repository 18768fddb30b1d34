#pragma once

// The hosts whose copies of a customer have lately ceased to match its owner. A copy that diverges once is
// simply made again. If it does so again, the two hosts most likely run releases that behave differently, and
// a copy there protects nothing, though it is in step for a moment each time.

#include <map>
#include <string>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace perch::controller {

class Divergences {
 public:
  static constexpr Duration kRemembered = 2min;

  void add(Time now, const std::string& host, Incarnation owner) {
    forget_old(now, owner);
    const auto [entry, is_first] = hosts_.try_emplace(host);
    entry->second = {now, !is_first};
  }

  // What is known of one owner says nothing of the next.
  void forget_old(Time now, Incarnation owner) {
    if (std::exchange(owner_, owner) != owner) hosts_.clear();
    std::erase_if(hosts_, [now](const auto& entry) { return now - entry.second.last_at >= kRemembered; });
  }

  [[nodiscard]] bool recur_on(const std::string& host) const {
    const auto found = hosts_.find(host);
    return found != hosts_.end() && found->second.has_recurred;
  }

  // Null if they recur on none.
  [[nodiscard]] const std::string* first_host() const {
    for (const auto& [host, entry] : hosts_) {
      if (entry.has_recurred) return &host;
    }
    return nullptr;
  }

 private:
  struct Entry {
    Time last_at{};
    bool has_recurred = false;
  };

  Incarnation owner_{};
  std::map<std::string, Entry> hosts_;
};

}  // namespace perch::controller
