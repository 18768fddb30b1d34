#pragma once

// What a controller needs of etcd. perchd implements it over gRPC, the simulator in memory.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace perch::controller {

// Counts the store's changes: one for each committed transaction that wrote something.
enum class StoreRevision : int64_t {};

// The revision of a key that does not exist.
inline constexpr StoreRevision kAbsent{0};

struct Entry {
  std::string key;
  std::string value;
  StoreRevision modified{};
};

// Every key under a prefix at one revision, in key order.
struct Listing {
  StoreRevision revision{};
  std::vector<Entry> entries;
};

// If every compare holds, all the puts and deletes happen at one revision. No key may be written twice.
struct Transaction {
  struct Compare {
    std::string key;
    StoreRevision modified{};          // holds if the key was last written at exactly this revision
    std::optional<std::string> value;  // and, if this is given, with this value
  };
  struct Put {
    std::string key;
    std::string value;
  };

  std::vector<Compare> compares;
  std::vector<Put> puts;
  std::vector<std::string> deletes;
};

// A larger transaction is refused.
inline constexpr size_t kMaxTransactionOps = 16'384;      // compares, and puts and deletes together
inline constexpr size_t kMaxTransactionBytes = 32 << 20;  // keys and values

enum class Outcome : uint8_t {
  committed,
  compare_failed,
  refused,  // was not applied and never will be
  unknown,  // may have been applied, and may yet be at any later time while its compares hold
};

struct Commit {
  Outcome outcome = Outcome::unknown;
  StoreRevision revision{};  // if committed: the revision of every key put
  std::string reason;        // if refused or unknown: for the operator
};

// Each callback runs exactly once (unless the process ends), within a few seconds, on the node's thread,
// never inside the call that started it, and is followed by Node::poll(). Calls in flight together may take
// effect and complete in any order.
class Store {
 public:
  virtual ~Store() = default;

  // Linearizable: sees every transaction that committed before the call. Fails without a quorum. A long
  // listing takes as long as it needs.
  virtual void read(std::string prefix, std::function<void(Result<Listing>)> done) = 0;

  virtual void commit(Transaction transaction, std::function<void(Commit)> done) = 0;

  // For LongStep (ledger.h). `leader` is the value of the leader key. In virtual time no step is long.
  virtual void begin_long_step(const std::string& /*leader*/) {}
  virtual void end_long_step() {}
};

}  // namespace perch::controller
