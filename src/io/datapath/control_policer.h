#pragma once

#include <vector>

#include "base/shared_rate.h"
#include "io/datapath/attachment.h"

namespace perch::io {

// Keeps a flood of control frames off the fabric; the sandbox enforces the customer's limit exactly.
//
// Each circuit is guaranteed an equal share, and the core circuit has a whole limit to itself. Broadcasts and
// multicasts are policed apart, and so are pings and all else that no session needs, so a storm does not even
// cost its own circuit a BGP or BFD session.
//
// A packet that may open a session, but belongs to none (io/datapath/known_sessions.h), is unproven. Each of
// three kinds of those gets a quarter of the limit, so floods of all three leave the sandbox room for its
// sessions.
class ControlPolicer {
 public:
  enum class Unproven : uint8_t { bgp, bfd, arp_or_nd };

  bool admit(Time now, const Attachment& attachment, const Circuit& circuit, bool is_flooded,
             size_t frame_bytes);
  bool admit_ping(Time now, const Attachment& attachment, const Circuit& circuit, size_t frame_bytes);
  bool admit_other(Time now, const Attachment& attachment, const Circuit& circuit, size_t frame_bytes);
  // A multicast frame that can only show the sandbox which switch its sender is behind.
  bool admit_unheeded(Time now, const Attachment& attachment, const Circuit& circuit, size_t frame_bytes);
  bool admit_unproven(Time now, const Attachment& attachment, const Circuit& circuit, Unproven kind,
                      size_t frame_bytes);

  void prefetch(const Circuit& circuit) const {
    if (!circuit.is_core && circuit.index <= circuits_.size()) prefetch_line(&circuits_[circuit.index - 1]);
  }

 private:
  struct Buckets {
    TokenBucket unicast;
    TokenBucket flooded;
    TokenBucket unheeded;
    TokenBucket pings;
    TokenBucket others;
    TokenBucket unproven_bgp;
    TokenBucket unproven_bfd;
    TokenBucket arp_or_nd;
  };

  SharedRate share_of(const Attachment& attachment, const Circuit& circuit, TokenBucket Buckets::*bucket,
                      Rate rate);

  Buckets core_;
  Buckets common_;
  std::vector<Buckets> circuits_;  // in step with Attachment::circuits()
};

}  // namespace perch::io
