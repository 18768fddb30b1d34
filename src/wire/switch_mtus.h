#pragma once

// The switches to which a gate's path carries less than the config asks, and the largest IP packet that fits
// in a frame to each. The gate measures them, and tells its hosts.

#include <absl/container/flat_hash_map.h>

#include "base/reader.h"
#include "base/writer.h"
#include "wire/frame.h"

namespace perch::wire {

class SwitchMtus {
 public:
  static constexpr size_t kMostSwitches = 10'000;  // fit in one bundle

  void set(Ipv4Address its_switch, size_t mtu) {
    if (mtus_.size() < kMostSwitches) mtus_[its_switch] = static_cast<uint16_t>(std::max(mtu, kLeastPathMtu));
  }

  // kMaxFrameBytes if no limit is known.
  [[nodiscard]] size_t toward(Ipv4Address its_switch) const {
    if (mtus_.empty()) [[likely]]
      return kMaxFrameBytes;
    const auto found = mtus_.find(its_switch);
    return found == mtus_.end() ? kMaxFrameBytes : found->second;
  }

  [[nodiscard]] size_t encoded_bytes() const { return mtus_.size() * kEntryBytes; }

  void write(Writer& out) const {
    for (const auto& [its_switch, mtu] : mtus_) {
      out.u32(its_switch.value);
      out.u16(mtu);
    }
  }

  static SwitchMtus read(Reader& in) {
    SwitchMtus mtus;
    while (in.remaining() >= kEntryBytes) {
      const Ipv4Address its_switch{in.u32()};
      mtus.set(its_switch, in.u16());
    }
    return mtus;
  }

  bool operator==(const SwitchMtus&) const = default;

 private:
  static constexpr size_t kEntryBytes = 6;

  absl::flat_hash_map<Ipv4Address, uint16_t> mtus_;
};

}  // namespace perch::wire
