#pragma once

// A bundle that is too long for its path crosses the fabric in parts, so that the underlay is never asked to
// fragment. Each part is a datagram with a header of its own, of the kind `part`, and then:
//
//   the bundle's kind (1 byte), its number (4), the part's index (1), offset (2) and the bundle's length (2)

#include <deque>
#include <vector>

#include "wire/fabric.h"

namespace perch::wire {

// Every underlay must carry a datagram of this size (RFC 8899, 5.1.2).
inline constexpr size_t kBaseDatagramBytes = 1200;

// `body` is all that follows `header`. No part is longer than `limit`, which is kBaseDatagramBytes or more.
std::vector<Buffer> split_bundle(FabricHeader header, Bytes body, uint32_t number, size_t limit);

// Of one sender's bundles.
class Reassembly {
 public:
  struct Whole {
    BundleKind kind{};
    Buffer body;
  };

  // Parts may come in any order, and twice. If they are of too many bundles, the oldest is given up.
  explicit Reassembly(size_t most_bundles = 16) : most_bundles_(most_bundles) {}

  // `part` is all that follows its header. Returns the bundle that it completes.
  std::optional<Whole> add(Bytes part);

 private:
  struct Incomplete {
    uint32_t number = 0;
    uint64_t indexes = 0;  // a bit for each part that has come
    size_t bytes = 0;
    Buffer body;
  };

  size_t most_bundles_;
  std::deque<Incomplete> incomplete_;
};

}  // namespace perch::wire
