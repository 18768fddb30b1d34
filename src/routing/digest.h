#pragma once

#include <xxhash.h>

#include "base/archive.h"

namespace perch::routing {

// Returns the format that would have left nothing out.
Format save_as(Format format, const auto& value, Buffer& bytes) {
  bytes.clear();
  Saver out(bytes, format);
  out(value);
  return out.needed();
}

// Of the saved form, in the oldest format that holds it. So it is the same in every process, of whatever
// build.
uint64_t digest_of(const auto& value) {
  Buffer bytes;
  if (const Format needed = save_as(kTenantFormat, value, bytes); needed != kTenantFormat)
    save_as(needed, value, bytes);
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace perch::routing
