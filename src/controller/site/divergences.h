#pragma once

// The hosts whose copies of a customer have lately ceased to match its owner. A copy that diverges once is
// simply made again. If it does so again, as when its build cannot hold the owner's state, a copy there
// protects nothing, though it may be in step for a moment each time.

#include <map>
#include <string>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace perch::controller {

class Divergences {
 public:
  static constexpr Duration kRemembered = 2min;

  void add(Time now, const std::string& host, Incarnation owner, std::string refusal = {}) {
    forget_old(now, owner);
    const auto [entry, is_first] = hosts_.try_emplace(host);
    entry->second = {now, !is_first, std::move(refusal)};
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

  // Why that host has refused the state of the owner's build. Empty if its copy has diverged in a replay.
  [[nodiscard]] const std::string& refusal_by(const std::string& host) const {
    return hosts_.at(host).refusal;
  }

 private:
  struct Entry {
    Time last_at{};
    bool has_recurred = false;
    std::string refusal;
  };

  Incarnation owner_{};
  std::map<std::string, Entry> hosts_;
};

}  // namespace perch::controller
