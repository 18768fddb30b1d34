#pragma once

#include "base/cost.h"
#include "routing/attributes.h"

namespace perch::routing {

// Attributes as tables keep and copy them: equal attributes give equal bytes, and most fit without
// allocating.
class PackedAttributes {
 public:
  PackedAttributes() = default;
  explicit PackedAttributes(const Attributes& attributes);
  explicit PackedAttributes(Bytes bytes) : bytes_(bytes.begin(), bytes.end()) {}

  [[nodiscard]] Bytes bytes() const { return bytes_; }
  [[nodiscard]] size_t allocated_bytes() const {
    return bytes_.size() > kInline ? allocated_size_of(bytes_) : 0;
  }

  // Into attributes that are empty. False if the bytes were not made by packing.
  bool unpack(Attributes& attributes) const;

  [[nodiscard]] bool has(ExtendedCommunity community) const;

  bool operator==(const PackedAttributes&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const PackedAttributes& a) {
    return H::combine(std::move(h), a.bytes_);
  }

 private:
  static constexpr size_t kInline = 40;

  absl::InlinedVector<uint8_t, kInline> bytes_;
};

}  // namespace perch::routing
