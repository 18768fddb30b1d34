#pragma once

// An operator's `perch clear`.

#include <optional>
#include <string>
#include <vector>

#include <boost/describe/enum.hpp>

#include "base/address.h"

namespace perch::bgp {

// `hard` ends the session and flushes its routes. `soft_in` asks the peer for its routes again (RFC 2918),
// and `soft_out` sends it ours. `prefix_limit` lets back a session that a limit has closed, as `hard` does
// too.
BOOST_DEFINE_FIXED_ENUM_CLASS(ClearKind, uint8_t, hard, soft_in, soft_out, prefix_limit)

struct Clear {
  ClearKind kind{};
  std::optional<IpAddress> peer;  // without one, a customer's own routers, or a border's peers outside
  std::string message;            // for the peer, with a hard clear (RFC 9003)
  std::string author;             // for the history
  uint64_t request = 0;           // a retry has the same number
  std::string circuit;            // as in config::Neighbour
};

// Why a clear leaves a peer as it is.
enum class ClearObstacle : uint8_t {
  shut_down,
  not_held_down,
  down,
  no_route_refresh,
  not_reading,
  deferred
};

struct ClearResult {
  uint64_t request = 0;
  uint32_t cleared = 0;
  std::vector<std::pair<IpAddress, ClearObstacle>> skipped;

  void add(const IpAddress& peer, std::optional<ClearObstacle> obstacle) {
    if (obstacle) {
      skipped.emplace_back(peer, *obstacle);
    } else {
      ++cleared;
    }
  }
};

std::string_view to_string(ClearObstacle obstacle);
std::string to_string(const Clear& clear);

}  // namespace perch::bgp
