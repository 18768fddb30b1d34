#pragma once

// How large config is as a document. A site may grow only as far as its backup can be read again.

#include "config/site.h"

namespace perch::config {

// Weight stands for the memory that a document takes when it is read: a byte for each of a key's or a
// scalar's, and this much for each key, scalar and list, and for each mapping.
inline constexpr uint64_t kNodeWeight = 32;
inline constexpr uint64_t kMapWeight = 512;  // may become the largest struct

struct Size {
  uint64_t bytes = 0;  // as JSON without spaces
  uint64_t weight = 0;

  Size& operator+=(Size other) { return *this = {bytes + other.bytes, weight + other.weight}; }
  Size& operator-=(Size other) { return *this = {bytes - other.bytes, weight - other.weight}; }
};

// The weight is with aliases written out.
inline constexpr Size kMaxDocumentSize{128 << 20, 1024 << 20};

// Of all of a site's customers. The rest is left for what else a backup has.
inline constexpr Size kMaxSiteSize{120 << 20, 1000 << 20};
inline constexpr size_t kMaxCustomers = 50'000;

// What the customer adds to a backup, at most.
[[nodiscard]] Size size_in_backup(const Customer& customer);
[[nodiscard]] Size size_in_backup(const Shared& shared);

}  // namespace perch::config
