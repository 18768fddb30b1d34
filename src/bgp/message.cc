#include "bgp/message.h"

#include "base/ids.h"
#include "base/reader.h"

namespace perch::bgp {
namespace {

constexpr size_t kLengthOffset = 16;

struct Bounds {
  size_t least;
  size_t most;
};

// RFC 4271, 6.1.
std::optional<Bounds> length_bounds(MessageType type) {
  switch (type) {
    case MessageType::open:
      return Bounds{29, kMaxMessageBytes};
    case MessageType::update:
    case MessageType::route_refresh:
      return Bounds{23, kMaxMessageBytes};
    case MessageType::notification:
      return Bounds{21, kMaxMessageBytes};
    case MessageType::keepalive:
      return Bounds{kHeaderBytes, kHeaderBytes};
  }
  return std::nullopt;
}

}  // namespace

Decoded<Header> decode_header(Bytes bytes) {
  Reader in(bytes);
  if (in.u64() != kHalfMarker || in.u64() != kHalfMarker) return Notification{ErrorCode::not_synchronised};
  const uint16_t length = in.u16();
  const MessageType type{in.u8()};
  const auto bounds = length_bounds(type);
  if (!bounds) return Notification{ErrorCode::bad_message_type, {raw(type)}};
  if (length < bounds->least || length > bounds->most) {
    return Notification{ErrorCode::bad_message_length, copy_of(bytes.subspan(kLengthOffset, 2))};
  }
  return Header{type, length};
}

Notification decode_notification(Bytes body) {
  // Enough for a hard reset around the longest text of RFC 9003. The rest is not worth keeping.
  constexpr size_t kMaxDataBytes = 258;
  Reader in(body);
  const ErrorCode code{in.u16()};
  return {code, copy_of(in.take(std::min(in.remaining(), kMaxDataBytes)))};
}

std::optional<AfiSafi> decode_route_refresh(Bytes body) {
  Reader in(body);
  const uint16_t afi = in.u16();
  const uint8_t subtype = in.u8();
  const uint8_t safi = in.u8();
  return subtype == 0 ? afi_safi(afi, safi) : std::nullopt;
}

MessageWriter::MessageWriter(Buffer& out, MessageType type) : Appender(out), out_(out), start_(out.size()) {
  Writer header(extend(kHeaderBytes));
  write_header(header, {type, 0});
}

MessageWriter::~MessageWriter() {
  const size_t length = out_.size() - start_;
  PERCH_CHECK(length <= kMaxMessageBytes);
  store_be(&out_[start_ + kLengthOffset], static_cast<uint16_t>(length));
}

void encode_keepalive(Buffer& out) { const MessageWriter message(out, MessageType::keepalive); }

void encode_notification(Buffer& out, const Notification& notification) {
  constexpr size_t kMaxDataBytes = kMaxMessageBytes - kHeaderBytes - 2;
  MessageWriter message(out, MessageType::notification);
  message.u16(raw(notification.code));
  message.bytes(Bytes(notification.data).first(std::min(notification.data.size(), kMaxDataBytes)));
}

void encode_route_refresh(Buffer& out, AfiSafi kind) {
  MessageWriter message(out, MessageType::route_refresh);
  message.u16(afi_number(kind));
  message.u8(0);
  message.u8(safi_number(kind));
}

}  // namespace perch::bgp
