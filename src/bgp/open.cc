#include "bgp/open.h"

#include "base/ids.h"
#include "base/reader.h"

namespace perch::bgp {
namespace {

constexpr uint8_t kVersion = 4;
constexpr uint8_t kCapabilitiesParameter = 2;
constexpr uint8_t kExtendedParameters = 255;  // RFC 9072

constexpr uint16_t kRestartedBit = 0x8000;
constexpr uint16_t kNotificationBit = 0x4000;
constexpr uint16_t kRestartTimeMask = 0x0fff;
constexpr uint8_t kForwardingBit = 0x80;
constexpr uint32_t kStaleTimeMask = 0xffffff;

enum class Capability : uint8_t {
  multiprotocol = 1,
  route_refresh = 2,
  graceful_restart = 64,
  four_byte_as = 65,
  long_lived = 71,
};

std::optional<AfiSafi> read_afi_safi(Reader& in) {
  const uint16_t afi = in.u16();
  return afi_safi(afi, in.u8());
}

GracefulRestart read_graceful_restart(Reader& in) {
  const uint16_t word = in.u16();
  GracefulRestart result{.restarted = (word & kRestartedBit) != 0,
                         .notification = (word & kNotificationBit) != 0,
                         .restart_s = static_cast<uint16_t>(word & kRestartTimeMask)};
  while (!in.empty()) {
    const auto kind = read_afi_safi(in);
    const uint8_t flags = in.u8();
    if (!kind) continue;
    result.families.add(*kind);
    if ((flags & kForwardingBit) != 0) result.forwarding.add(*kind);
  }
  return result;
}

LongLivedRestart read_long_lived(Reader& in) {
  LongLivedRestart result;
  while (!in.empty()) {
    const auto kind = read_afi_safi(in);
    const uint32_t word = in.u32();
    const uint32_t stale_s = word & kStaleTimeMask;
    if (!kind || stale_s == 0) continue;
    result.stale_s = result.families.empty() ? stale_s : std::min(result.stale_s, stale_s);
    result.families.add(*kind);
    if ((word >> 24 & kForwardingBit) != 0) result.forwarding.add(*kind);
  }
  return result;
}

class CapabilityReader {
 public:
  explicit CapabilityReader(Open& open) : open_(open) {}

  bool read_all(Reader in) {
    while (!in.empty()) {
      const Capability code{in.u8()};
      Reader value(in.take(in.u8()));
      read(code, value);
      if (!in.ok() || !value.ok()) return false;
    }
    return true;
  }

  void finish() {
    if (!multiprotocol_) open_.families = {AfiSafi::ipv4};
    if (!open_.graceful_restart) open_.long_lived.reset();  // RFC 9494, 4.1
  }

 private:
  void read(Capability code, Reader& value) {
    switch (code) {
      case Capability::multiprotocol: {
        multiprotocol_ = true;
        const uint16_t afi = value.u16();
        value.skip(1);
        if (const auto kind = afi_safi(afi, value.u8())) open_.families.add(*kind);
        break;
      }
      case Capability::route_refresh:
        open_.route_refresh = true;
        break;
      case Capability::graceful_restart:
        open_.graceful_restart = read_graceful_restart(value);
        break;
      case Capability::four_byte_as:
        open_.four_byte_as = true;
        open_.asn = value.u32();
        break;
      case Capability::long_lived:
        open_.long_lived = read_long_lived(value);
        break;
    }
  }

  Open& open_;
  bool multiprotocol_ = false;
};

std::optional<Notification> read_parameters(Reader& in, Open& open) {
  size_t length = in.u8();
  const bool extended = length != 0 && !in.empty() && in.rest()[0] == kExtendedParameters;
  if (extended) {
    in.skip(1);
    length = in.u16();
  }
  if (!in.ok() || length != in.remaining()) return Notification{ErrorCode::malformed_open};

  CapabilityReader capabilities(open);
  while (!in.empty()) {
    const uint8_t type = in.u8();
    const Reader value(in.take(extended ? in.u16() : in.u8()));
    if (!in.ok()) return Notification{ErrorCode::malformed_open};
    if (type != kCapabilitiesParameter) return Notification{ErrorCode::unsupported_parameter};
    if (!capabilities.read_all(value)) return Notification{ErrorCode::malformed_open};
  }
  capabilities.finish();
  return std::nullopt;
}

// Appends a type, a length byte, and whatever `write_value` appends.
void write_tlv(Buffer& buffer, uint8_t type, const auto& write_value) {
  buffer.insert(buffer.end(), {type, 0});
  const size_t start = buffer.size();
  write_value(Appender(buffer));
  buffer[start - 1] = static_cast<uint8_t>(buffer.size() - start);
}

void write_families(Appender& out, AfiSafiSet families, AfiSafiSet forwarding, const auto& write_tail) {
  for (const AfiSafi kind : kAfiSafis) {
    if (!families.has(kind)) continue;
    out.u16(afi_number(kind));
    out.u8(safi_number(kind));
    write_tail(forwarding.has(kind) ? kForwardingBit : uint8_t{0});
  }
}

void write_graceful_restart(Buffer& buffer, const GracefulRestart& restart) {
  write_tlv(buffer, raw(Capability::graceful_restart), [&](Appender out) {
    out.u16((restart.restarted ? kRestartedBit : 0) | (restart.notification ? kNotificationBit : 0) |
            (restart.restart_s & kRestartTimeMask));
    write_families(out, restart.families, restart.forwarding, [&](uint8_t flags) { out.u8(flags); });
  });
}

void write_long_lived(Buffer& buffer, const LongLivedRestart& restart) {
  write_tlv(buffer, raw(Capability::long_lived), [&](Appender out) {
    write_families(out, restart.families, restart.forwarding, [&](uint8_t flags) {
      out.u32(uint32_t{flags} << 24 | (restart.stale_s & kStaleTimeMask));
    });
  });
}

Buffer encode_capabilities(const Open& open) {
  Buffer buffer = encode_family_capabilities(open.families);
  if (open.route_refresh) write_tlv(buffer, raw(Capability::route_refresh), [](Appender) {});
  if (open.graceful_restart) write_graceful_restart(buffer, *open.graceful_restart);
  if (open.four_byte_as) {
    write_tlv(buffer, raw(Capability::four_byte_as), [&](Appender out) { out.u32(open.asn); });
  }
  if (open.long_lived) write_long_lived(buffer, *open.long_lived);
  return buffer;
}

}  // namespace

Decoded<Open> decode_open(Bytes body) {
  Reader in(body);
  if (in.u8() != kVersion) return Notification{ErrorCode::unsupported_version, {0, kVersion}};
  Open open;
  open.asn = in.u16();
  open.hold_s = in.u16();
  open.router_id = {in.u32()};
  if (auto error = read_parameters(in, open)) return *std::move(error);
  if (open.asn == 0) return Notification{ErrorCode::bad_peer_as};  // RFC 7607
  if (open.hold_s == 1 || open.hold_s == 2) return Notification{ErrorCode::unacceptable_hold_time};
  if (open.router_id.value == 0) return Notification{ErrorCode::bad_identifier};  // RFC 6286
  return open;
}

void encode_open(Buffer& out, const Open& open) {
  Buffer parameters;
  if (const Buffer capabilities = encode_capabilities(open); !capabilities.empty()) {
    write_tlv(parameters, kCapabilitiesParameter, [&](Appender value) { value.bytes(capabilities); });
  }
  MessageWriter message(out, MessageType::open);
  message.u8(kVersion);
  message.u16(config::in_two_bytes(open.asn));
  message.u16(open.hold_s);
  message.u32(open.router_id.value);
  message.u8(static_cast<uint8_t>(parameters.size()));
  message.bytes(parameters);
}

Buffer encode_family_capabilities(AfiSafiSet families) {
  Buffer buffer;
  for (const AfiSafi kind : kAfiSafis) {
    if (!families.has(kind)) continue;
    write_tlv(buffer, raw(Capability::multiprotocol), [&](Appender out) {
      out.u16(afi_number(kind));
      out.u8(0);
      out.u8(safi_number(kind));
    });
  }
  return buffer;
}

}  // namespace perch::bgp
