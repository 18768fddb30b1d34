#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "base/ids.h"
#include "daemon/child.h"

namespace perch::daemon {

// Runs a process for each quarantined customer that the leader wants on this host. They listen at the ports
// after the host's own. A thread does the forking, which takes too long for the one that carries packets.
class Solos {
 public:
  static constexpr uint16_t kMax = 32;

  Solos(std::filesystem::path config_file, uint16_t host_port)
      : config_file_(std::move(config_file)), host_port_(host_port) {}

  void want(std::set<CustomerId> customers);

 private:
  struct Solo {
    CustomerId customer{};
    std::unique_ptr<Child> child;
  };
  using Slots = std::array<Solo, kMax>;

  void run(const std::stop_token& stop);
  void reconcile(Slots& slots, const std::set<CustomerId>& wanted) const;

  std::filesystem::path config_file_;
  uint16_t host_port_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::set<CustomerId> wanted_;
  std::jthread thread_;  // started by the first one that is wanted
};

}  // namespace perch::daemon
