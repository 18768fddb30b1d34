#pragma once

// Only the leader knows a token's rate limit, and asking it costs about as much as an answer. So a client
// that it has refused gets few requests in progress, until it slows down. For any number of threads.

#include <map>
#include <mutex>

#include "base/time.h"

namespace perch::daemon {

class Throttle {
 public:
  static constexpr size_t kAtOnce = 4;
  static constexpr Duration kLasts = 2s;  // after the latest refusal, the leader's or ours

  // If true, end() must follow.
  bool begin(size_t client, Time now);
  void end(size_t client, bool was_rate_limited, Time now);

 private:
  struct Client {
    size_t in_progress = 0;
    Time throttled_until{};
  };

  std::mutex mutex_;
  std::map<size_t, Client> clients_;
};

}  // namespace perch::daemon
