#pragma once

#include "routing/export_view.h"

namespace perch::routing {

// Gathers prefixes into as few batches as their order allows.
class Batcher {
 public:
  // `tag_bytes` is what an UPDATE adds to each prefix.
  Batcher(BatchSink sink, size_t tag_bytes) : sink_(sink), tag_bytes_(tag_bytes) {}

  // It goes out after all that was added before.
  void add(const Batch& batch) {
    bytes_ += kUpdateHeaderBytes + batch.attributes.size() + batch.prefixes.size() + tag_bytes_ * batch.count;
    append_batch(batch);
  }

  // For prefixes that all differ, whose order therefore does not matter, until regroup().
  void add_in_any_order(const Prefix& prefix, Bytes attributes);
  void regroup();

  void finish();

  // About how long the UPDATEs will be, for all that was added.
  [[nodiscard]] size_t bytes() const { return bytes_; }
  // Longer attributes leave an UPDATE room for few prefixes, so each prefix counts as an UPDATE of its own.
  static constexpr size_t kLongAttributes = 2048;

 private:
  static constexpr size_t kUpdateHeaderBytes = 40;

  struct Loose {
    Prefix prefix;
    uint32_t offset;  // of its attributes in loose_attributes_
    uint32_t size;
    uint32_t hash;
  };

  [[nodiscard]] Bytes attributes_of(const Loose& loose) const {
    return Bytes(loose_attributes_).subspan(loose.offset, loose.size);
  }
  void append_batch(const Batch& batch);
  void emit();

  BatchSink sink_;
  size_t tag_bytes_;
  size_t bytes_ = 0;
  Family family_ = Family::ipv4;
  Buffer attributes_;
  Buffer prefixes_;
  size_t count_ = 0;
  std::vector<Loose> loose_;
  Buffer loose_attributes_;
};

}  // namespace perch::routing
