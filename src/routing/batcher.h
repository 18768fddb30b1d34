#pragma once

#include "routing/export_view.h"

namespace perch::routing {

// Gathers prefixes into as few batches as their order allows.
class Batcher {
 public:
  explicit Batcher(BatchSink sink) : sink_(sink) {}

  // It goes out after all that was added before.
  void add(const Batch& batch);

  // For prefixes that all differ, whose order therefore does not matter, until regroup().
  void add_in_any_order(const Prefix& prefix, Bytes attributes);
  void regroup();

  void finish();

 private:
  struct Loose {
    Prefix prefix;
    uint32_t offset;  // of its attributes in loose_attributes_
    uint32_t size;
    uint32_t hash;
  };

  [[nodiscard]] Bytes attributes_of(const Loose& loose) const {
    return Bytes(loose_attributes_).subspan(loose.offset, loose.size);
  }
  void emit();

  BatchSink sink_;
  Family family_ = Family::ipv4;
  Buffer attributes_;
  Buffer prefixes_;
  size_t count_ = 0;
  std::vector<Loose> loose_;
  Buffer loose_attributes_;
};

}  // namespace perch::routing
