#pragma once

// Where a host gets the RPKI's data, which all its sandboxes share.

#include <memory>

#include "rpki/vrp_table.h"

namespace perch::rpki {

struct Snapshot {
  std::shared_ptr<const VrpTable> vrps;  // null if none have come, or they have expired
  bool is_loading = false;               // the first ones are on their way, and worth waiting for
  std::string problem;                   // why no cache serves the host, if all have been tried

  bool operator==(const Snapshot&) const = default;
};

// No call waits for a cache.
class Source {
 public:
  virtual ~Source() = default;

  virtual void set_caches(const std::vector<Endpoint>& caches) = 0;  // the preferred one first
  [[nodiscard]] virtual uint64_t version() const = 0;                // rises when snapshot() changes
  [[nodiscard]] virtual Snapshot snapshot() const = 0;
};

}  // namespace perch::rpki
