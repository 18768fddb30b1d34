#pragma once

// Stores writes of any size as a whole or not at all, in transactions that are each small. A transaction of
// many megabytes can cost etcd its leader, and holds up the controller's heartbeat.
//
// The writes are divided into parts, and each part is first stored under a key of its own, where it means
// nothing. One small transaction then sets a mark, and from then on the parts count as written. Last, each
// part is carried out and erased, and then the mark. A new leader finishes the parts that it finds with the
// mark, and erases those that it finds without.

#include <map>
#include <optional>

#include "controller/store/store.h"

namespace perch::controller {

// By key. Null erases it.
using Writes = std::map<std::string, std::optional<std::string>>;

// Transactions, in order.
struct Staged {
  std::vector<Writes> before;
  Writes deciding;
  std::vector<Writes> after;
};

// Few writes need only the deciding transaction.
Staged stage(Writes writes);

// Makes `listing` what it would be if no staging had been left unfinished, and returns the transactions that
// do the same to etcd.
Result<std::vector<Writes>> finish_staging(Listing& listing);

}  // namespace perch::controller
