#include "routing/batcher.h"

#include <xxhash.h>

namespace perch::routing {

void Batcher::append_batch(const Batch& batch) {
  if (batch.family != family_ || text_of(batch.attributes) != text_of(attributes_)) {
    emit();
    family_ = batch.family;
    attributes_.assign(batch.attributes.begin(), batch.attributes.end());
  }
  append(prefixes_, batch.prefixes);
  count_ += batch.count;
}

void Batcher::add_in_any_order(const Prefix& prefix, Bytes attributes) {
  const bool repeats = !loose_.empty() && text_of(attributes) == text_of(attributes_of(loose_.back()));
  bytes_ += 1 + leading_bytes(prefix.length) + tag_bytes_;
  if (!repeats || attributes.size() > kLongAttributes) bytes_ += kUpdateHeaderBytes + attributes.size();
  if (repeats) {
    loose_.emplace_back(loose_.back()).prefix = prefix;
    return;
  }
  // XXH3 and not Abseil's hash, as the order of the batches must be the same in every process.
  loose_.push_back({prefix, static_cast<uint32_t>(loose_attributes_.size()),
                    static_cast<uint32_t>(attributes.size()),
                    static_cast<uint32_t>(XXH3_64bits(attributes.data(), attributes.size()))});
  append(loose_attributes_, attributes);
}

void Batcher::regroup() {
  absl::InlinedVector<uint64_t, 512> order;
  for (size_t i = 0; i < loose_.size(); ++i) order.push_back(uint64_t{loose_[i].hash} << 32 | i);
  std::ranges::sort(order);
  for (const uint64_t key : order) {
    const Loose& loose = loose_[static_cast<uint32_t>(key)];
    std::array<uint8_t, kMostPackedBytes> room;
    Writer prefix(room);
    pack(prefix, loose.prefix);
    append_batch({loose.prefix.family(), attributes_of(loose), prefix.written(), 1});
  }
  loose_.clear();
  loose_attributes_.clear();
}

void Batcher::finish() {
  regroup();
  emit();
}

void Batcher::emit() {
  if (count_ != 0) sink_({family_, attributes_, prefixes_, std::exchange(count_, 0)});
  prefixes_.clear();
}

}  // namespace perch::routing
