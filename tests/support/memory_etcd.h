#pragma once

// etcd in memory and in virtual time, with every way of failing that controller/store/store.h allows.

#include <map>
#include <memory>

#include "base/random.h"
#include "base/time.h"
#include "controller/store/store.h"

namespace perch::support {

using Task = std::function<void()>;

// The cluster: one linearizable history.
class MemoryEtcd {
 public:
  // `after` runs a task once that much true time has passed.
  MemoryEtcd(std::function<void(Duration, Task)> after, uint64_t seed)
      : after_(std::move(after)), random_{seed} {}

  Duration latency = 2ms;     // each way, at most
  Duration timeout = 2s;      // until a call that gets no answer fails
  double unknown_chance = 0;  // that a commit's answer is lost; it is then applied at once, late or never

  // By prefix: the answer to the next read of it. Store allows no such thing, but etcd has had such bugs.
  std::map<std::string, controller::Listing> stale_reads;

  [[nodiscard]] controller::Listing list(const std::string& prefix) const;
  [[nodiscard]] const std::string* find(const std::string& key) const;
  controller::Commit apply(const controller::Transaction& transaction);

 private:
  friend class MemoryStore;

  Duration delay() { return Duration(random_.below(latency.count() + 1)); }

  std::function<void(Duration, Task)> after_;
  Random random_;
  std::map<std::string, controller::Entry> entries_;
  controller::StoreRevision revision_{1};
};

// One run of one controller's connection to it. Calls that are under way outlive it, as they would a process.
class MemoryStore final : public controller::Store {
 public:
  // `post` runs a task in the controller's process. `has_quorum` is asked on the way there and on the way
  // back.
  MemoryStore(MemoryEtcd& etcd, std::function<void(Task)> post, std::function<bool()> has_quorum);

  void read(std::string prefix, std::function<void(Result<controller::Listing>)> done) override;
  void commit(controller::Transaction transaction, std::function<void(controller::Commit)> done) override;

 private:
  // Has `serve` run at etcd. It gives the task that answers; `give_up` runs instead if that does not arrive.
  void call(std::function<Task()> serve, Task give_up);

  MemoryEtcd& etcd_;
  std::shared_ptr<std::function<void(Task)>> post_;
  std::function<bool()> has_quorum_;
};

}  // namespace perch::support
