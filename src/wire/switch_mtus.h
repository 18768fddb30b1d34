#pragma once

// The switches to which a gate's path carries less than the config asks, and the largest IP packet that fits
// in a frame to each. The gate measures them, and tells its hosts. A limit that only one customer's routers
// show may be those routers' own, and holds for that customer alone.

#include <absl/container/flat_hash_map.h>

#include "base/reader.h"
#include "base/writer.h"
#include "wire/frame.h"

namespace perch::wire {

class SwitchMtus {
 public:
  static constexpr size_t kMostSwitches = 10'000;  // fit in one bundle; a limit for one customer counts twice

  void set(Ipv4Address its_switch, size_t mtu, CustomerId only_for = {}) {
    const size_t entries = only_for == CustomerId{} ? 1 : 2;
    if (const auto old = mtus_.extract(its_switch)) entries_ -= old.mapped().only_for == CustomerId{} ? 1 : 2;
    if (entries_ + entries > kMostSwitches) return;
    mtus_[its_switch] = {static_cast<uint16_t>(std::max(mtu, kLeastPathMtu)), only_for};
    entries_ += entries;
  }

  // kMaxFrameBytes if no limit is known. With no customer, anybody's limit counts.
  [[nodiscard]] size_t toward(Ipv4Address its_switch, CustomerId customer = {}) const {
    if (mtus_.empty()) [[likely]]
      return kMaxFrameBytes;
    const auto found = mtus_.find(its_switch);
    return found != mtus_.end() && found->second.holds_for(customer) ? found->second.mtu : kMaxFrameBytes;
  }

  [[nodiscard]] SwitchMtus of(CustomerId customer) const {
    SwitchMtus own;
    for (const auto& [its_switch, limit] : mtus_) {
      if (limit.holds_for(customer)) own.set(its_switch, limit.mtu);
    }
    return own;
  }

  [[nodiscard]] size_t encoded_bytes() const { return entries_ * kEntryBytes; }

  void write(Writer& out) const {
    for (const auto& [its_switch, limit] : mtus_) {
      if (limit.only_for != CustomerId{}) {
        out.u32(raw(limit.only_for));
        out.u16(kNamesCustomer);
      }
      out.u32(its_switch.value);
      out.u16(limit.mtu);
    }
  }

  static SwitchMtus read(Reader& in) {
    SwitchMtus mtus;
    for (CustomerId only_for{}; in.remaining() >= kEntryBytes;) {
      const uint32_t key = in.u32();
      const uint16_t mtu = in.u16();
      if (mtu != kNamesCustomer) mtus.set({key}, mtu, only_for);
      only_for = CustomerId{mtu == kNamesCustomer ? key : 0};
    }
    return mtus;
  }

  bool operator==(const SwitchMtus&) const = default;

 private:
  static constexpr size_t kEntryBytes = 6;
  // In place of an MTU: this entry names the customer of the next. As an MTU it would limit nothing.
  static constexpr uint16_t kNamesCustomer = UINT16_MAX;

  struct Limit {
    uint16_t mtu = 0;
    CustomerId only_for{};

    [[nodiscard]] bool holds_for(CustomerId customer) const {
      return only_for == CustomerId{} || customer == CustomerId{} || customer == only_for;
    }
    bool operator==(const Limit&) const = default;
  };

  absl::flat_hash_map<Ipv4Address, Limit> mtus_;
  size_t entries_ = 0;
};

}  // namespace perch::wire
