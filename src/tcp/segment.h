#pragma once

// TCP segments on the wire (RFC 9293, 3.1), with the MD5 signature option (RFC 2385).

#include <optional>
#include <string_view>

#include <boost/container/static_vector.hpp>

#include "base/address.h"
#include "tcp/sequence.h"

namespace perch::tcp {

inline constexpr size_t kHeaderBytes = 20;
inline constexpr size_t kSignatureOptionBytes = 20;  // with its padding
inline constexpr uint8_t kMaxWindowScale = 14;       // RFC 7323, 2.3

// Names a connection. "Local" is always our end, whichever way a segment travels.
struct Tuple {
  IpAddress local;
  IpAddress remote;
  uint16_t local_port = 0;
  uint16_t remote_port = 0;

  auto operator<=>(const Tuple&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const Tuple& t) {
    return H::combine(std::move(h), t.local, t.remote, t.local_port, t.remote_port);
  }
};

enum Flag : uint8_t { kFin = 0x01, kSyn = 0x02, kRst = 0x04, kPsh = 0x08, kAck = 0x10 };

using SackBlocks = boost::container::static_vector<Range, 4>;

struct Header {
  Sequence sequence;
  Sequence ack;
  uint8_t flags = 0;
  uint16_t window = 0;
  std::optional<uint16_t> mss;
  std::optional<uint8_t> window_scale;  // RFC 7323
  bool sack_permitted = false;          // RFC 2018
  SackBlocks sacks;                     // those that do not fit are not sent

  [[nodiscard]] bool has(Flag flag) const { return (flags & flag) != 0; }
  bool operator==(const Header&) const = default;
};

// Of the checksums and signatures of the segments in one batch of a journal.
struct Checks {
  bool are_skipped = false;  // as the owner has found them all right
  bool have_failed = false;
};

// A segment that was received. It points into the bytes that it was decoded from.
struct Segment {
  Tuple tuple;
  Header header;
  Bytes payload;
  Bytes signature;  // empty if it has none
  Bytes wire;
  Checks* checks = nullptr;

  // A request for a new connection.
  [[nodiscard]] bool opens() const { return (header.flags & (kSyn | kAck | kRst | kFin)) == kSyn; }

  // In sequence numbers, of which SYN and FIN take one each.
  [[nodiscard]] uint32_t length() const {
    return static_cast<uint32_t>(payload.size()) + header.has(kSyn) + header.has(kFin);
  }

  // With an empty key, a segment must have no signature.
  [[nodiscard]] bool signed_with(std::string_view md5_key) const;
};

// Fills in the checksum and, with a key, the signature.
void seal(const Tuple& tuple, MutableBytes segment, std::string_view md5_key);

// Takes segments, which are built in place: the room is filled before the next call. The sink puts an IP
// header from `tuple.local` to `tuple.remote` before it, and always returns `size` bytes.
class SegmentSink {
 public:
  virtual ~SegmentSink() = default;
  virtual MutableBytes add_segment(const Tuple& tuple, size_t size) = 0;
  // For the segment that has just been filled. A sink that sends nothing can spare itself this.
  virtual void seal(const Tuple& tuple, MutableBytes segment, std::string_view md5_key) {
    tcp::seal(tuple, segment, md5_key);
  }
  // For the segments that follow. A sink that has several ways to the peer passes over this many.
  virtual void set_detours(uint8_t /*count*/) {}
  [[nodiscard]] virtual size_t ways(const Tuple& /*tuple*/) const { return 1; }
};

// From an IP packet's addresses and payload. Nothing if it is malformed or its checksum is wrong.
[[nodiscard]] std::optional<Segment> decode(const IpAddress& source, const IpAddress& destination,
                                            Bytes bytes, Checks* checks = nullptr);

// Of a segment that has not been checked.
struct Glance {
  uint8_t flags = 0;
  size_t payload_bytes = 0;
};
[[nodiscard]] Glance glance_at(Bytes segment);

void send(const Tuple& tuple, const Header& header, Bytes payload, std::string_view md5_key,
          SegmentSink& out);

// Answers a segment that matches no connection with a reset (RFC 9293, 3.10.7.1), unless it is one itself or
// is not signed with `md5_key`.
void refuse(const Segment& segment, std::string_view md5_key, SegmentSink& out);

// The largest payload that a link with this MTU carries.
constexpr uint16_t mss_for(Family family, size_t mtu) {
  return static_cast<uint16_t>(mtu - (family == Family::ipv4 ? 20 : 40) - kHeaderBytes);
}

// To offer a router that is not on the link, and may not discover the path's MTU (RFC 1122, 3.3.3; RFC 8200,
// 5).
constexpr uint16_t mss_for_any_path(Family family) {
  return mss_for(family, family == Family::ipv4 ? 576 : 1280);
}

}  // namespace perch::tcp
