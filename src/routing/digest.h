#pragma once

#include <xxhash.h>

#include "base/archive.h"

namespace perch::routing {

// Of the saved form, so it is the same in every process.
uint64_t digest_of(const auto& value) {
  const Buffer bytes = save(value);
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace perch::routing
