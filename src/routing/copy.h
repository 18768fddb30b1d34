#pragma once

// Copies a table that keeps changing.

#include <map>

#include "base/result.h"
#include "routing/policy.h"
#include "routing/table.h"

namespace perch::routing {

// Does not affect what the table does. Any number may be under way; each must be destroyed before the table.
class TableSender {
 public:
  enum class Start : uint8_t {
    with_routes,
    with_changes,  // the other end has a table that equals the source as it is now
  };

  explicit TableSender(Table& source, Start start = Start::with_routes);
  ~TableSender();

  // Appends a chunk of about `size` bytes. True if it was the last: the copy is then exact as of this call.
  bool next(size_t size, Buffer& out);

  // In place of next(), for a sender that started with changes: all of them since the last call.
  Buffer take_changes();

  // A copy ends only if it is sent faster than the table changes. While this is true, chunks should go before
  // the work that changes it.
  [[nodiscard]] bool is_outpaced() const;

  // It would not be exact, and must be given up. See Table::withhold_received().
  [[nodiscard]] bool is_spoiled() const;

 private:
  class Stream;
  std::unique_ptr<Stream> stream_;
};

class TableReceiver {
 public:
  TableReceiver();
  ~TableReceiver();

  // Takes the chunks one by one, in order; the last yields the table. After an error it refuses all others.
  Result<std::optional<Table>> add(Bytes chunk);

  // As Table::dismantle(), for a copy that is given up.
  bool dismantle();

 private:
  friend class TableUpdater;
  class Stream;
  std::unique_ptr<Stream> stream_;
};

// Applies, in order, what TableSender::take_changes() has given.
class TableUpdater {
 public:
  // `copy` must have no TableSender. After an error it is good only for dismantle().
  Result<> apply(Bytes changes, Table& copy);

 private:
  std::map<uint64_t, Policy> policies_;  // by their digests in the sender's build
};

}  // namespace perch::routing
