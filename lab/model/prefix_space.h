#pragma once

// A set of prefixes that is computed, not stored, in both directions.
//
// The prefixes are divided among the lengths as the Internet's are. Those of one length are the images of 0,
// 1, 2, ... under a keyed permutation, so a prefix is in the set if its preimage is small enough. All lengths
// fall in one region whose size follows the count. That makes a table of any size as nested as a full one,
// and makes all customers' tables overlap.

#include <boost/container/static_vector.hpp>

#include "base/address.h"

namespace perch::lab {

// A prefix of at most 64 bits, left-aligned. As an address, `length` has no meaning.
struct ShortPrefix {
  uint64_t bits = 0;
  uint8_t length = 0;
  Family family = Family::ipv4;

  [[nodiscard]] Prefix widen() const;
  auto operator<=>(const ShortPrefix&) const = default;
};

class PrefixSpace {
 public:
  PrefixSpace(Family family, uint32_t count, uint64_t seed);

  [[nodiscard]] uint32_t size() const { return count_; }

  // Neighbouring numbers have unrelated lengths and addresses.
  [[nodiscard]] ShortPrefix at(uint32_t number) const;
  [[nodiscard]] std::optional<uint32_t> find(const ShortPrefix& prefix) const;

  // Calls `visit(number)` for the prefixes that hold the address, longest first, until it returns true.
  template <class Visit>
  void covering(uint64_t address, Visit&& visit) const {
    const auto offset = offset_of(address);
    if (!offset) return;
    for (const Length& length : lengths_) {
      const auto number = find(length, *offset);
      if (number && visit(*number)) return;
    }
  }

 private:
  struct Length {
    uint32_t first_slot = 0;
    uint32_t count = 0;
    uint64_t key = 0;
    uint8_t length = 0;
  };

  [[nodiscard]] std::optional<uint64_t> offset_of(uint64_t address) const;
  [[nodiscard]] uint64_t address_of(uint64_t offset) const;
  [[nodiscard]] std::optional<uint32_t> find(const Length& length, uint64_t offset) const;

  Family family_;
  uint8_t region_length_;
  uint32_t count_;
  uint32_t stride_ = 1;  // number * stride is the slot, modulo the count
  uint32_t inverse_stride_ = 1;
  boost::container::static_vector<Length, 18> lengths_;  // longest first
};

}  // namespace perch::lab
