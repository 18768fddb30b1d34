#pragma once

// Relates a copy's FibLog to the journal, and trims it. A gate knows its table by journal positions, which
// all copies share. So a host that takes over can tell which entries the gate lacks, and needs no whole
// table.

#include <vector>

#include "base/time.h"
#include "fib/stream.h"
#include "routing/fib_log.h"

namespace perch::host {

class FibHistory {
 public:
  // An owner does no routing while its gate has yet to be sent more changes than this.
  static constexpr uint64_t kMaxUnsentChanges = 4096;

  void clear() { marks_ = {}; }

  // After each batch of the journal, with the number of prefixes in the table.
  void add(Time now, Position position, routing::FibLog& log, uint64_t prefixes);

  // The earliest change that any stream has yet to send.
  void set_first_unsent(uint64_t cursor) { first_unsent_ = cursor; }

  // Where in the log a table goes on. Nothing if it is too old, or has changes that this copy never had.
  [[nodiscard]] std::optional<uint64_t> cursor_for(const fib::Version& table) const;

  // Of a table that has been given the entries before `cursor`, as they are now.
  [[nodiscard]] fib::Version version_at(uint64_t cursor) const;

 private:
  // A batch that changed some entry, or began an epoch.
  struct Mark {
    Position position;
    uint64_t log_end = 0;
    Time at{};
  };

  [[nodiscard]] const Mark* find(Position position) const;

  std::vector<Mark> marks_;
  Position head_;
  uint64_t first_unsent_ = UINT64_MAX;
};

}  // namespace perch::host
