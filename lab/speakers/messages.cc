#include "lab/speakers/messages.h"

#include "base/ids.h"
#include "lab/speakers/fields.h"

namespace perch::lab {
namespace {

constexpr uint8_t kVersion = 4;
constexpr uint16_t kAsTrans = 23456;  // RFC 6793
constexpr uint8_t kCapabilitiesParameter = 2;
constexpr uint16_t kNotificationBit = 0x4000;
constexpr uint16_t kRestartTimeMask = 0x0fff;
constexpr uint8_t kForwardingBit = 0x80;
constexpr uint32_t kRtConstraintFamily = 1 << 16 | raw(Safi::rt_constraint);

enum class Capability : uint8_t {
  multiprotocol = 1,
  route_refresh = 2,
  graceful_restart = 64,
  four_byte_as = 65,
  long_lived_restart = 71,
};

// Reads an AFI and a SAFI. What is said of another family goes to `ignored`.
OpenFamily& read_family(Reader& in, Safi safi, bool padded, Open& open, OpenFamily& ignored) {
  const uint16_t afi = in.u16();
  in.skip(padded ? 1 : 0);
  const auto family = family_of(afi, in.u8(), safi);
  return family ? open.families[raw(*family)] : ignored;
}

bool read_capability(Capability code, Reader in, Safi safi, Open& open) {
  OpenFamily ignored;
  if (code == Capability::multiprotocol) open.rt_constraint |= Reader(in).u32() == kRtConstraintFamily;
  if (code == Capability::multiprotocol) read_family(in, safi, true, open, ignored).offered = true;
  if (code == Capability::four_byte_as) open.asn = in.u32();
  if (code == Capability::graceful_restart) {
    const uint16_t word = in.u16();
    open.graceful_restart = true;
    open.graceful_notification = (word & kNotificationBit) != 0;
    open.restart_time = std::chrono::seconds(word & kRestartTimeMask);
    while (!in.empty()) {
      OpenFamily& family = read_family(in, safi, false, open, ignored);
      family.restartable = true;
      family.forwarding_kept = (in.u8() & kForwardingBit) != 0;
    }
  }
  if (code == Capability::long_lived_restart) {
    open.long_lived_restart = true;
    while (!in.empty()) {
      OpenFamily& family = read_family(in, safi, false, open, ignored);
      family.long_lived = std::chrono::seconds(in.u32() & 0xffffff);
    }
  }
  return in.ok();
}

void write_capabilities(Buffer& buffer, const Open& open, Safi safi) {
  Appender out(buffer);
  const auto capability = [&](Capability code, auto&& fill) {
    out.u8(raw(code));
    with_length<uint8_t>(buffer, fill);
  };
  for (const Family family : kFamilies) {
    if (!open.families[raw(family)].offered) continue;
    capability(Capability::multiprotocol, [&] { out.u32(uint32_t{afi_of(family)} << 16 | raw(safi)); });
  }
  if (open.rt_constraint) capability(Capability::multiprotocol, [&] { out.u32(kRtConstraintFamily); });
  capability(Capability::route_refresh, [] {});
  capability(Capability::four_byte_as, [&] { out.u32(open.asn); });
  const auto each_family = [&](auto&& wanted, auto&& fill) {
    for (const Family family : kFamilies) {
      const OpenFamily& entry = open.families[raw(family)];
      if (!wanted(entry)) continue;
      out.u16(afi_of(family));
      out.u8(raw(safi));
      fill(entry, entry.forwarding_kept ? kForwardingBit : uint8_t{0});
    }
  };
  if (!open.graceful_restart) return;
  capability(Capability::graceful_restart, [&] {
    out.u16(
        static_cast<uint16_t>((open.graceful_notification ? kNotificationBit : 0) | open.restart_time / 1s));
    each_family([](const OpenFamily& f) { return f.restartable; },
                [&](const OpenFamily&, uint8_t flags) { out.u8(flags); });
  });
  if (!open.long_lived_restart) return;
  capability(Capability::long_lived_restart, [&] {
    each_family([](const OpenFamily& f) { return f.long_lived > 0s; },
                [&](const OpenFamily& f, uint8_t flags) {
                  out.u32(uint32_t{flags} << 24 | static_cast<uint32_t>(f.long_lived / 1s));
                });
  });
}

}  // namespace

Result<std::optional<Message>> next_message(Bytes stream) {
  if (stream.size() < kBgpHeaderBytes) return std::optional<Message>();
  Reader in(stream);
  if (in.u64() != ~uint64_t{0} || in.u64() != ~uint64_t{0}) return fail("a message has no marker");
  const size_t size = in.u16();
  const MessageType type{in.u8()};
  if (size < kBgpHeaderBytes || size > kMaxBgpMessageBytes) return fail("a message has {} bytes", size);
  if (type < MessageType::open || type > MessageType::route_refresh)
    return fail("a message has type {}", raw(type));
  if (size > stream.size()) return std::optional<Message>();
  return std::optional(Message{type, in.take(size - kBgpHeaderBytes)});
}

Result<Open> decode_open(Bytes body, Safi safi) {
  Reader in(body);
  if (in.u8() != kVersion) return fail("the OPEN is not of BGP-4");
  in.skip(2);
  Open open{.hold_time = std::chrono::seconds(in.u16()), .router_id = {in.u32()}};
  Reader parameters(in.take(in.u8()));
  while (!parameters.empty()) {
    const uint8_t type = parameters.u8();
    Reader capabilities(parameters.take(parameters.u8()));
    while (type == kCapabilitiesParameter && !capabilities.empty()) {
      const Capability code{capabilities.u8()};
      const Reader value(capabilities.take(capabilities.u8()));
      if (!capabilities.ok() || !read_capability(code, value, safi, open)) {
        return fail("capability {} is malformed", raw(code));
      }
    }
  }
  if (!in.ok() || !in.empty() || !parameters.ok()) return fail("the OPEN's lengths do not add up");
  return open;
}

void encode_open(Buffer& buffer, const Open& open, Safi safi) {
  Appender out(buffer);
  with_header(buffer, MessageType::open, [&] {
    out.u8(kVersion);
    out.u16(open.asn > 0xffff ? kAsTrans : static_cast<uint16_t>(open.asn));
    out.u16(static_cast<uint16_t>(open.hold_time / 1s));
    out.u32(open.router_id.value);
    with_length<uint8_t>(buffer, [&] {
      out.u8(kCapabilitiesParameter);
      with_length<uint8_t>(buffer, [&] { write_capabilities(buffer, open, safi); });
    });
  });
}

void encode_notification(Buffer& out, Notification notification) {
  with_header(out, MessageType::notification, [&] {
    out.insert(out.end(), {notification.code, notification.subcode});
  });
}

void encode_keepalive(Buffer& out) {
  with_header(out, MessageType::keepalive, [] {});
}

}  // namespace perch::lab
