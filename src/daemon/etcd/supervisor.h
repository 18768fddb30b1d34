#pragma once

// Keeps a controller's own etcd member running, from a thread of its own. It goes round two phases for ever:
// finding a safe way to start (standing.h has the rules), and watching the member until it ends or is left
// out.

#include <mutex>
#include <thread>

#include "daemon/child.h"
#include "daemon/etcd/disk.h"
#include "daemon/etcd/others.h"

namespace perch::daemon::etcd {

class Supervisor {
 public:
  // `config` must outlive it.
  static Result<std::unique_ptr<Supervisor>> start(const NodeConfig& config);

  Supervisor(const NodeConfig& config, std::filesystem::path program, Disk disk);

  // From any thread.
  [[nodiscard]] Standing standing() const;

 private:
  using Flags = std::vector<std::string>;

  void run();
  std::optional<Flags> find_way_to_start();
  Result<Flags> try_to_start(Duration waited);
  Charter write_charter(const std::vector<Standing>& others) const;
  Result<Flags> found(const Charter& charter);
  Result<Flags> rejoin(Client& quorum);
  Result<> make_room_for_learner(Client& quorum);
  [[nodiscard]] Flags resume() const;

  std::string watch(const Child& etcd);
  bool check_member(Client& member);
  Result<> keep_record(const std::vector<Standing>& others);

  void publish(State state, std::string reason = {});

  const NodeConfig& config_;
  std::filesystem::path program_;
  Disk disk_;
  Others others_;
  Record record_;  // may be ahead of the disk's
  uint64_t ticket_;
  Charter charter_;
  State state_ = State::waiting;
  uint64_t blocking_learner_ = 0;
  Time blocked_since_{};

  mutable std::mutex mutex_;
  Standing published_;
  std::stop_token stop_;
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd
