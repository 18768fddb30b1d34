#pragma once

// The memory for the bodies of requests in progress, of which no client gets more than half. For any number
// of threads.

#include <map>
#include <mutex>

namespace perch::daemon {

class BodyRoom {
 public:
  explicit BodyRoom(size_t bytes_for_each) : bytes_for_each_(bytes_for_each) {}

  // Takes all or nothing.
  [[nodiscard]] bool take(size_t client, size_t bytes);
  void release(size_t client, size_t bytes);

 private:
  size_t bytes_for_each_;
  std::mutex mutex_;
  std::map<size_t, size_t> taken_;  // by client
  size_t taken_in_all_ = 0;
};

}  // namespace perch::daemon
