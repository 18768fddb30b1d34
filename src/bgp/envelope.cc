#include "bgp/envelope.h"

#include <utility>

namespace perch::bgp {
namespace {

constexpr size_t kMaxRefusals = 64;

struct BufferSink final : tcp::SegmentSink {
  Buffer segment;

  MutableBytes add_segment(const tcp::Tuple& /*tuple*/, size_t size) override {
    segment.resize(size);
    return segment;
  }
};

}  // namespace

void Refusals::add(const Envelope& envelope, const tcp::Segment& segment, std::string_view md5_key) {
  if (waiting_.size() >= kMaxRefusals) return;
  BufferSink sink;
  tcp::refuse(segment, md5_key, sink);
  if (!sink.segment.empty()) waiting_.push_back({envelope, std::move(sink.segment)});
}

void Refusals::send(SegmentSink& out) {
  for (const Refusal& refusal : std::exchange(waiting_, {})) {
    // With our own TTL, not that of the segment that is refused.
    const Envelope envelope{refusal.envelope.circuit, refusal.envelope.local, refusal.envelope.remote};
    std::ranges::copy(refusal.segment, out.add_segment(envelope, refusal.segment.size()).begin());
  }
}

}  // namespace perch::bgp
