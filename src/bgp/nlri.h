#pragma once

// Prefixes on the wire: plain (RFC 4271, 4.3) and with a label and an RD (RFC 4364, 4.3.4; RFC 8277, 2.2).

#include <vector>

#include "base/writer.h"
#include "bgp/afi_safi.h"
#include "config/identifiers.h"
#include "routing/packed_prefixes.h"

namespace perch::bgp {

// What a VPN puts before each prefix.
struct VpnTag {
  config::RouteDistinguisher rd{};
  config::Label label{};  // the first
  bool has_label_stack = false;

  bool operator==(const VpnTag&) const = default;
};

// The prefixes of one field of an UPDATE.
class NlriList {
 public:
  enum class Use : uint8_t { announcement, withdrawal };

  // False if the field is malformed. Host bits are cleared. RT constraints are not kept.
  [[nodiscard]] bool decode(AfiSafi kind, Bytes field, Use use = Use::announcement);
  void clear();

  [[nodiscard]] AfiSafi kind() const { return kind_; }
  [[nodiscard]] size_t size() const { return prefixes_.size(); }
  [[nodiscard]] bool empty() const { return prefixes_.empty(); }

  // Calls `visit(tag, prefixes)` for each run of prefixes with one tag, which is zero outside a VPN.
  void for_each_run(const auto& visit) const {
    size_t begin = 0;
    for (const Run& run : runs_) {
      visit(run.tag, std::span(prefixes_).subspan(begin, run.size));
      begin += run.size;
    }
  }

 private:
  struct Run {
    VpnTag tag;
    size_t size = 0;
  };

  AfiSafi kind_ = AfiSafi::ipv4;
  std::vector<Prefix> prefixes_;
  std::vector<Run> runs_;
};

inline constexpr size_t kVpnTagBytes = 11;

using routing::leading_bytes;

// The prefixes are packed. `label_field` is all three bytes, which a withdrawal fills with something other
// than a label.
void write_nlri(Writer& out, AfiSafi kind, Bytes prefixes, config::RouteDistinguisher rd,
                uint32_t label_field);

}  // namespace perch::bgp
