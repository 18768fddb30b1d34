#pragma once

// The message header, and the messages that are too small for a file of their own (RFC 4271, 4).

#include "base/result.h"
#include "base/writer.h"
#include "bgp/afi_safi.h"
#include "bgp/notification.h"

namespace perch::bgp {

// Both are fixed by RFC 4271.
inline constexpr size_t kHeaderBytes = 19;
inline constexpr size_t kMaxMessageBytes = 4096;

enum class MessageType : uint8_t { open = 1, update, notification, keepalive, route_refresh };

// What a decoder yields, or the NOTIFICATION that must end the session.
template <class T>
using Decoded = Result<T, Notification>;

struct Header {
  MessageType type{};
  uint16_t length = 0;  // with the header
};

// `bytes` holds kHeaderBytes at least.
Decoded<Header> decode_header(Bytes bytes);

inline constexpr uint64_t kHalfMarker = ~uint64_t{0};

inline void write_header(Writer& out, Header header) {
  out.u64(kHalfMarker);
  out.u64(kHalfMarker);
  out.u16(header.length);
  out.u8(static_cast<uint8_t>(header.type));
}

// The decoders take a message's body, whose length decode_header() has accepted.
Notification decode_notification(Bytes body);
// Nothing for a request that is to be ignored (RFC 2918, 4; RFC 7313, 5).
std::optional<AfiSafi> decode_route_refresh(Bytes body);

// Appends a header at once, and fills in its length when it goes out of scope.
class MessageWriter : public Appender {
 public:
  MessageWriter(Buffer& out, MessageType type);
  MessageWriter(const MessageWriter&) = delete;
  ~MessageWriter();

 private:
  Buffer& out_;
  size_t start_;
};

void encode_keepalive(Buffer& out);
void encode_notification(Buffer& out, const Notification& notification);
void encode_route_refresh(Buffer& out, AfiSafi kind);

}  // namespace perch::bgp
