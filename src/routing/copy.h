#pragma once

// Copies a table that keeps changing.

#include "base/result.h"
#include "routing/table.h"

namespace perch::routing {

// Does not affect what the table does. Any number may be under way; each must be destroyed before the table.
class TableSender {
 public:
  explicit TableSender(Table& source);
  ~TableSender();

  // Appends a chunk of about `size` bytes. True if it was the last: the copy is then exact as of this call.
  bool next(size_t size, Buffer& out);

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
  class Stream;
  std::unique_ptr<Stream> stream_;
};

}  // namespace perch::routing
