#pragma once

// How TCP segments pass between BGP and the sandbox's circuits.

#include "base/cost.h"
#include "base/ids.h"
#include "tcp/segment.h"

namespace perch::bgp {

// What IP says about a TCP segment.
struct Envelope {
  Vni circuit{};  // the site's core circuit for a reflector
  IpAddress local;
  IpAddress remote;
  uint8_t ttl = 255;
  uint8_t detours = 0;  // of one that is sent; see tcp::SegmentSink
};

// Takes TCP segments, which are built in place, checksum included: the room is filled before the next call.
class SegmentSink {
 public:
  virtual ~SegmentSink() = default;
  virtual MutableBytes add_segment(const Envelope& envelope, size_t size) = 0;
  // As in tcp::SegmentSink.
  virtual void seal(const tcp::Tuple& tuple, MutableBytes segment, std::string_view md5_key) {
    tcp::seal(tuple, segment, md5_key);
  }
  [[nodiscard]] virtual size_t ways(Vni /*circuit*/, const IpAddress& /*remote*/) const { return 1; }
};

class CircuitSink final : public tcp::SegmentSink {
 public:
  CircuitSink(Vni circuit, bgp::SegmentSink& out) : circuit_(circuit), out_(out) {}

  MutableBytes add_segment(const tcp::Tuple& tuple, size_t size) override {
    cost_ += kSegmentCost + kSegmentByteCost * size;
    return out_.add_segment(
        {.circuit = circuit_, .local = tuple.local, .remote = tuple.remote, .detours = detours_}, size);
  }
  void seal(const tcp::Tuple& tuple, MutableBytes segment, std::string_view md5_key) override {
    out_.seal(tuple, segment, md5_key);
  }
  void set_detours(uint8_t count) override { detours_ = count; }
  [[nodiscard]] size_t ways(const tcp::Tuple& tuple) const override {
    return out_.ways(circuit_, tuple.remote);
  }

  [[nodiscard]] Cost cost() const { return cost_; }

 private:
  static constexpr Cost kSegmentCost = 500;
  static constexpr Cost kSegmentByteCost = 2;  // with TCP-MD5

  Vni circuit_;
  bgp::SegmentSink& out_;
  Cost cost_ = 0;
  uint8_t detours_ = 0;
};

// Resets for segments that belong to no connection, which wait for the next poll.
class Refusals {
 public:
  void add(const Envelope& envelope, const tcp::Segment& segment, std::string_view md5_key);
  void send(SegmentSink& out);
  [[nodiscard]] bool empty() const { return waiting_.empty(); }

  template <class Archive>
  void fields(Archive& archive) {
    archive(waiting_);
  }

 private:
  struct Refusal {
    Envelope envelope;
    Buffer segment;
  };

  std::vector<Refusal> waiting_;
};

}  // namespace perch::bgp
