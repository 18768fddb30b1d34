#pragma once

// While its gate withholds credit, a sandbox's segments are late and not lost. To send them again would only
// make the gate later, and so would another ACK for what a peer has sent again. So a segment is
// repeated only once its ACK is overdue by the gate's own account.

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "wire/frame_queue.h"
#include "wire/ip_frame.h"

namespace perch::host {

class RepeatFilter {
 public:
  // `patience` is the credit's.
  void thin_out(Time now, Duration patience, wire::FrameQueue& segments) {
    if (patience == Duration{}) {
      if (!sent_at_.empty()) sent_at_ = {};
      return;
    }
    if (now >= swept_at_ + patience) {
      absl::erase_if(sent_at_, [&](const auto& sent) { return now >= sent.second + patience; });
      swept_at_ = now;
    }
    segments.drain([&](const wire::Frame& frame) {
      if (const std::optional<uint64_t> digest = digest_of(frame)) {
        const auto [sent, is_new] = sent_at_.try_emplace(*digest, now);
        if (!is_new && now < sent->second + patience) return;
        sent->second = now;
      }
      segments.push(frame);
    });
  }

 private:
  // Of its connection, and of where its data begins or else what it acknowledges.
  static std::optional<uint64_t> digest_of(const wire::Frame& frame) {
    const auto ethernet = wire::parse_ethernet(frame.bytes);
    const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
    if (!packet) return std::nullopt;
    Reader in(packet->payload);
    const uint64_t ports_and_sequence = in.u64();
    const uint64_t ack = in.u32();
    const bool has_data = (in.u8() >> 4) * size_t{4} < packet->payload.size();
    const uint64_t flags = in.u8();
    const uint64_t window = in.u16();
    return absl::HashOf(packet->destination, raw(frame.port.vni), ports_and_sequence, flags,
                        has_data ? UINT64_MAX : ack << 16 | window);
  }

  absl::flat_hash_map<uint64_t, Time> sent_at_;  // by digest
  Time swept_at_{};
};

}  // namespace perch::host
