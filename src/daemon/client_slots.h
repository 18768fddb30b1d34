#pragma once

// Lets each client have a few things in progress, and makes the rest wait. For any number of threads.

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

namespace perch::daemon {

class ClientSlots {
 public:
  explicit ClientSlots(size_t for_each) : for_each_(for_each) {}

  // False if `give_up`, which is asked now and then.
  bool take(size_t client, const std::function<bool()>& give_up);
  void release(size_t client);

 private:
  struct Client {
    size_t taken = 0;
    size_t waiting = 0;
    std::condition_variable released;
  };

  const size_t for_each_;
  std::mutex mutex_;
  std::map<size_t, Client> clients_;
};

}  // namespace perch::daemon
