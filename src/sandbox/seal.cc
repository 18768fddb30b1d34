#include "sandbox/seal.h"

#include <xxhash.h>

#include "base/writer.h"

namespace perch::sandbox {
namespace {

uint64_t hash_of(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

void seal(Buffer& bytes) { Appender(bytes).u64(hash_of(bytes)); }

std::optional<Bytes> unseal(Bytes bytes) {
  if (bytes.size() < sizeof(uint64_t)) return std::nullopt;
  const Bytes content = bytes.first(bytes.size() - sizeof(uint64_t));
  return load_be<uint64_t>(&bytes[content.size()]) == hash_of(content) ? std::optional(content)
                                                                       : std::nullopt;
}

}  // namespace perch::sandbox
