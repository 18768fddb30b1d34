#include "controller/store/state_digest.h"

#include <xxhash.h>

#include "controller/store/records.h"

namespace perch::controller {

StateDigest::StateDigest(const Listing& state) {
  for (const Entry& entry : state.entries) write(entry.key, entry.value);
}

void StateDigest::write(const std::string& key, std::optional<std::string_view> value) {
  // No leader writes the first, and the loss of events must not stop one.
  if (key == keys::kHistoryLost || key.starts_with(keys::kEvents)) return;
  if (const auto former = hashes_.extract(key)) sum_ -= former.mapped();
  if (!value) return;
  const uint64_t hash =
      XXH3_64bits_withSeed(value->data(), value->size(), XXH3_64bits(key.data(), key.size()));
  hashes_.emplace(key, hash);
  sum_ += hash;
}

Result<> StateDigest::check(std::optional<uint64_t> recorded) const {
  if (recorded.value_or(sum_) == sum_) return Ok{};
  return fail("etcd's database is damaged: a record is missing, or is not the one that was last stored");
}

}  // namespace perch::controller
