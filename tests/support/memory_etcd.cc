#include "support/memory_etcd.h"

#include <set>

#include "base/check.h"
#include "base/ids.h"

namespace perch::support {
namespace {

using namespace controller;

bool is_too_large(const Transaction& transaction) {
  size_t bytes = 0;
  for (const auto& [key, value] : transaction.puts) bytes += key.size() + value.size();
  return bytes > kMaxTransactionBytes || transaction.compares.size() > kMaxTransactionOps ||
         transaction.puts.size() + transaction.deletes.size() > kMaxTransactionOps;
}

}  // namespace

Listing MemoryEtcd::list(const std::string& prefix) const {
  Listing listing{revision_};
  for (auto it = entries_.lower_bound(prefix); it != entries_.end() && it->first.starts_with(prefix); ++it) {
    listing.entries.push_back(it->second);
  }
  return listing;
}

const std::string* MemoryEtcd::find(const std::string& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second.value;
}

Commit MemoryEtcd::apply(const Transaction& transaction) {
  if (is_too_large(transaction)) return {.outcome = Outcome::refused, .reason = "too large"};
  for (const auto& [key, modified, value] : transaction.compares) {
    const auto found = entries_.find(key);
    if ((found == entries_.end() ? kAbsent : found->second.modified) != modified)
      return {Outcome::compare_failed};
    if (value && (found == entries_.end() || found->second.value != *value)) return {Outcome::compare_failed};
  }
  revision_ = StoreRevision{raw(revision_) + 1};
  std::set<std::string_view> written;
  for (const auto& [key, value] : transaction.puts) {
    PERCH_CHECK(written.insert(key).second);
    entries_[key] = {key, value, revision_};
  }
  for (const std::string& key : transaction.deletes) {
    PERCH_CHECK(written.insert(key).second);
    entries_.erase(key);
  }
  return {Outcome::committed, revision_};
}

MemoryStore::MemoryStore(MemoryEtcd& etcd, std::function<void(Task)> post, std::function<bool()> has_quorum)
    : etcd_(etcd),
      post_(std::make_shared<std::function<void(Task)>>(std::move(post))),
      has_quorum_(std::move(has_quorum)) {}

void MemoryStore::call(std::function<Task()> serve, Task give_up) {
  const auto deliver = [post = std::weak_ptr(post_)](Task task) {
    if (const auto alive = post.lock()) (*alive)(std::move(task));
  };
  etcd_.after_(etcd_.delay(), [&etcd = etcd_, has_quorum = has_quorum_, deliver, serve, give_up] {
    const Task answer = has_quorum() ? serve() : nullptr;
    etcd.after_(etcd.delay(), [&etcd, has_quorum, deliver, answer, give_up] {
      if (answer && has_quorum()) return deliver(answer);
      etcd.after_(etcd.timeout, [deliver, give_up] { deliver(give_up); });
    });
  });
}

void MemoryStore::read(std::string prefix, std::function<void(Result<Listing>)> done) {
  call(
      [&etcd = etcd_, prefix, done]() -> Task {
        const auto stale = etcd.stale_reads.extract(prefix);
        return [done, listing = stale ? stale.mapped() : etcd.list(prefix)] { done(listing); };
      },
      [done] { done(fail("no quorum")); });
}

void MemoryStore::commit(Transaction transaction, std::function<void(Commit)> done) {
  const auto shared = std::make_shared<const Transaction>(std::move(transaction));
  const auto serve = [&etcd = etcd_, shared, done]() -> Task {
    if (!etcd.random_.chance(etcd.unknown_chance))
      return [done, commit = etcd.apply(*shared)] { done(commit); };
    const uint64_t fate = etcd.random_.below(3);
    if (fate == 0) etcd.apply(*shared);
    if (fate == 1) {
      etcd.after_(Duration(etcd.random_.below(2 * etcd.timeout.count())),
                  [&etcd, shared] { etcd.apply(*shared); });
    }
    return nullptr;
  };
  call(serve, [done] { done({.outcome = Outcome::unknown, .reason = "timed out"}); });
}

}  // namespace perch::support
