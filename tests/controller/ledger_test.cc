#include "controller/store/ledger.h"

#include <gtest/gtest.h>

#include "support/memory_etcd.h"

namespace perch::controller {
namespace {

class ImmediateStore final : public Store {
 public:
  support::MemoryEtcd etcd{nullptr, 1};
  std::optional<Outcome> outcome;

 private:
  void read(std::string, std::function<void(Result<Listing>)>) override {}
  void commit(Transaction transaction, std::function<void(Commit)>) override {
    outcome = etcd.apply(transaction).outcome;
  }
};

// It was frozen through a sole-survivor step, and wakes just as the new history has reached its revision.
TEST(Ledger, OfALostHistoryWritesNothingOverANewLeaderAtTheSameRevision) {
  ImmediateStore store;
  const LeaderRecord survivor{1'000'001, {"survivor"}};
  const Commit elected = store.etcd.apply({.puts = {{keys::kLeader, encode(survivor)}}});

  Ledger lost(store, {1, {"frozen"}}, elected.revision, Time{});
  lost.poll(Time{} + 60s);
  EXPECT_EQ(store.outcome, Outcome::compare_failed);

  Ledger present(store, survivor, elected.revision, Time{});
  present.poll(Time{} + 60s);
  EXPECT_EQ(store.outcome, Outcome::committed);
}

}  // namespace
}  // namespace perch::controller
