#include "tcp/segment.h"

// The EVP interface would allocate and look up a provider for every segment.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/crypto.h>
#include <openssl/md5.h>

#include "wire/ip.h"

namespace perch::tcp {
namespace {

enum Option : uint8_t {
  kEnd = 0,
  kPad = 1,
  kMss = 2,
  kWindowScale = 3,
  kSackPermitted = 4,
  kSack = 5,
  kSignature = 19,
};

constexpr size_t kMaxOptionBytes = 40;
constexpr size_t kSackBlockBytes = 8;
constexpr size_t kDataOffsetOffset = 12;
constexpr size_t kChecksumOffset = 16;

using Digest = std::array<uint8_t, MD5_DIGEST_LENGTH>;

// RFC 2385, 2.0: over the pseudo-header, the header without options or checksum, the payload and the key.
Digest sign(const IpAddress& source, const IpAddress& destination, Bytes segment, Bytes payload,
            std::string_view key) {
  std::array<uint8_t, wire::kIpv6HeaderBytes + kHeaderBytes> room;
  Writer headers(room);
  headers.bytes(source.bytes());
  headers.bytes(destination.bytes());
  if (source.family == Family::ipv4) {
    headers.u16(static_cast<uint16_t>(wire::Protocol::tcp));
    headers.u16(static_cast<uint16_t>(segment.size()));
  } else {
    headers.u32(static_cast<uint32_t>(segment.size()));
    headers.u32(static_cast<uint32_t>(wire::Protocol::tcp));
  }
  headers.bytes(segment.first(kChecksumOffset));
  headers.u16(0);
  headers.bytes(segment.subspan(kChecksumOffset + 2, 2));

  MD5_CTX context;
  MD5_Init(&context);
  for (const Bytes part : {Bytes(headers.written()), payload, bytes_of(key)})
    MD5_Update(&context, part.data(), part.size());
  Digest digest;
  MD5_Final(digest.data(), &context);
  return digest;
}

uint16_t checksum(const IpAddress& source, const IpAddress& destination, Bytes segment) {
  return wire::pseudo_header(source, destination, wire::Protocol::tcp, segment.size()).add(segment).finish();
}

bool passes(Checks* checks, const auto& check) {
  if (checks == nullptr) return check();
  if (checks->are_skipped || check()) return true;
  checks->have_failed = true;
  return false;
}

// False if a known option has the wrong length.
bool read_option(uint8_t kind, Reader value, Segment& segment) {
  Header& header = segment.header;
  switch (kind) {
    case kMss:
      header.mss = value.u16();
      break;
    case kWindowScale:
      header.window_scale = value.u8();
      break;
    case kSackPermitted:
      header.sack_permitted = true;
      break;
    case kSack:
      while (!value.empty() && header.sacks.size() < header.sacks.capacity())
        header.sacks.push_back({{value.u32()}, {value.u32()}});
      break;
    case kSignature:
      segment.signature = value.take(MD5_DIGEST_LENGTH);
      break;
    default:
      return true;
  }
  return value.ok() && value.empty();
}

bool read_options(Reader in, Segment& segment) {
  while (!in.empty()) {
    const uint8_t kind = in.u8();
    if (kind == kEnd) break;
    if (kind == kPad) continue;
    const size_t length = in.u8();
    if (length < 2 || !read_option(kind, Reader(in.take(length - 2)), segment)) return false;
  }
  return in.ok();
}

// Pads in front, so that every option ends on a word.
void start_option(Writer& out, Option kind, size_t value_bytes) {
  for (size_t length = 2 + value_bytes; length % 4 != 0; ++length) out.u8(kPad);
  out.u8(kind);
  out.u8(static_cast<uint8_t>(2 + value_bytes));
}

// The signature comes first, and is left zero.
void write_options(Writer& out, const Header& header, bool with_signature) {
  if (with_signature) {
    start_option(out, kSignature, MD5_DIGEST_LENGTH);
    out.bytes(Digest{});
  }
  if (header.mss) {
    start_option(out, kMss, 2);
    out.u16(*header.mss);
  }
  if (header.window_scale) {
    start_option(out, kWindowScale, 1);
    out.u8(*header.window_scale);
  }
  if (header.sack_permitted) start_option(out, kSackPermitted, 0);
  const size_t blocks = std::min(header.sacks.size(), (out.remaining() - 4) / kSackBlockBytes);
  if (blocks != 0) start_option(out, kSack, blocks * kSackBlockBytes);
  for (size_t i = 0; i < blocks; ++i) {
    out.u32(header.sacks[i].begin.value);
    out.u32(header.sacks[i].end.value);
  }
}

}  // namespace

bool Segment::signed_with(std::string_view md5_key) const {
  if (md5_key.empty() || signature.empty()) return md5_key.empty() && signature.empty();
  return passes(checks, [&] {
    const Digest expected = sign(tuple.remote, tuple.local, wire, payload, md5_key);
    return CRYPTO_memcmp(expected.data(), signature.data(), expected.size()) == 0;
  });
}

std::optional<Segment> decode(const IpAddress& source, const IpAddress& destination, Bytes bytes,
                              Checks* checks) {
  Reader in(bytes);
  Segment segment{.tuple = {.local = destination, .remote = source}, .wire = bytes, .checks = checks};
  segment.tuple.remote_port = in.u16();
  segment.tuple.local_port = in.u16();
  segment.header.sequence = {in.u32()};
  segment.header.ack = {in.u32()};
  const size_t header_bytes = size_t{4} * (in.u8() >> 4);
  segment.header.flags = in.u8();
  segment.header.window = in.u16();
  in.skip(4);  // the checksum, and the urgent pointer, which BGP has no use for
  if (header_bytes < kHeaderBytes) return std::nullopt;
  const Reader options(in.take(header_bytes - kHeaderBytes));
  segment.payload = in.rest();
  const auto is_whole = [&] { return checksum(source, destination, bytes) == 0; };
  if (!in.ok() || !passes(checks, is_whole) || !read_options(options, segment)) return std::nullopt;
  return segment;
}

Glance glance_at(Bytes segment) {
  Reader in(segment);
  in.take(12);  // ports and sequence numbers
  const size_t header_bytes = (in.u8() >> 4) * size_t{4};
  return {in.u8(), segment.size() - std::min(header_bytes, segment.size())};
}

void send(const Tuple& tuple, const Header& header, Bytes payload, std::string_view md5_key,
          SegmentSink& out) {
  std::array<uint8_t, kMaxOptionBytes> option_room;
  Writer options(option_room);
  write_options(options, header, !md5_key.empty());

  const size_t header_bytes = kHeaderBytes + options.size();
  const MutableBytes room = out.add_segment(tuple, header_bytes + payload.size());
  Writer segment(room);
  segment.u16(tuple.local_port);
  segment.u16(tuple.remote_port);
  segment.u32(header.sequence.value);
  segment.u32(header.ack.value);
  segment.u8(static_cast<uint8_t>(header_bytes / 4 << 4));
  segment.u8(header.flags);
  segment.u16(header.window);
  segment.u32(0);
  segment.bytes(options.written());
  segment.bytes(payload);
  out.seal(tuple, room, md5_key);
}

void seal(const Tuple& tuple, MutableBytes segment, std::string_view md5_key) {
  if (!md5_key.empty()) {
    const Bytes payload = segment.subspan(size_t{4} * (segment[kDataOffsetOffset] >> 4));
    std::ranges::copy(sign(tuple.local, tuple.remote, segment, payload, md5_key),
                      &segment[kHeaderBytes + kSignatureOptionBytes - MD5_DIGEST_LENGTH]);
  }
  store_be(&segment[kChecksumOffset], checksum(tuple.local, tuple.remote, segment));
}

void refuse(const Segment& segment, std::string_view md5_key, SegmentSink& out) {
  const Header& theirs = segment.header;
  if (theirs.has(kRst) || !segment.signed_with(md5_key)) return;
  const Header reset = theirs.has(kAck)
                           ? Header{.sequence = theirs.ack, .flags = kRst}
                           : Header{.ack = theirs.sequence + segment.length(), .flags = kRst | kAck};
  send(segment.tuple, reset, {}, md5_key, out);
}

}  // namespace perch::tcp
