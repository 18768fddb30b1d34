#include "rpki/rtr_session.h"

#include "base/legible.h"
#include "base/writer.h"

namespace perch::rpki {
namespace {

constexpr size_t kHeaderBytes = 8;
constexpr size_t kLongestPdu = 1 << 16;
constexpr size_t kLongestQuote = 200;  // of a cache's text

enum class Type : uint8_t {
  serial_notify = 0,
  serial_query = 1,
  reset_query = 2,
  cache_response = 3,
  ipv4_prefix = 4,
  ipv6_prefix = 6,
  end_of_data = 7,
  cache_reset = 8,
  router_key = 9,
  error_report = 10,
};

void write_header(Appender& out, uint8_t version, Type type, uint16_t field, size_t body_bytes) {
  out.u8(version);
  out.u8(raw(type));
  out.u16(field);
  out.u32(static_cast<uint32_t>(kHeaderBytes + body_bytes));
}

}  // namespace

// RFC 8210, 12.
enum class RtrSession::ErrorCode : uint16_t {
  corrupt_data = 0,
  no_data = 2,
  unsupported_version = 4,
  unsupported_type = 5,
  unknown_withdrawal = 6,
  duplicate_announcement = 7,
  unexpected_version = 8,
};

struct RtrSession::Pdu {
  uint8_t version = 0;
  Type type{};
  uint16_t field = 0;  // a session ID or an error code
  Bytes bytes;

  [[nodiscard]] Reader body() const { return Reader(bytes.subspan(kHeaderBytes)); }
};

RtrSession::RtrSession(Time now, uint8_t version) : version_(version) { ask(now); }

void RtrSession::ask(Time now) {
  Appender out(output_);
  if (serial_) {
    write_header(out, version_, Type::serial_query, session_id_.value_or(0), sizeof(uint32_t));
    out.u32(*serial_);
  } else {
    write_header(out, version_, Type::reset_query, 0, 0);
  }
  state_ = State::asking;
  notified_serial_.reset();
  deadline_ = now + kLongestSilence;
}

Result<> RtrSession::poll(Time now) {
  if (now < deadline_) return Ok{};
  if (state_ != State::idle) return fail("it has not answered for {} s", kLongestSilence / 1s);
  ask(now);
  return Ok{};
}

Result<> RtrSession::on_bytes(Time now, Bytes bytes) {
  append(input_, bytes);
  Bytes rest = input_;
  while (rest.size() >= kHeaderBytes) {
    Reader header(rest);
    Pdu pdu{header.u8(), Type{header.u8()}, header.u16(), rest.first(kHeaderBytes)};
    const size_t size = header.u32();
    if (size < kHeaderBytes || size > kLongestPdu)
      return refuse(pdu, ErrorCode::corrupt_data, "a PDU of impossible length");
    if (size > rest.size()) break;
    pdu.bytes = rest.first(size);
    rest = rest.subspan(size);
    if (auto taken = on_pdu(now, pdu); !taken) return taken;
  }
  input_ = copy_of(rest);
  return Ok{};
}

Result<> RtrSession::on_pdu(Time now, const Pdu& pdu) {
  if (pdu.type == Type::error_report) return on_error_report(pdu);
  if (!session_id_) {  // section 7: the cache's first answer settles the version
    if (pdu.type == Type::serial_notify) return Ok{};
    version_ = std::min(version_, pdu.version);
  }
  if (pdu.version != version_) return refuse(pdu, ErrorCode::unexpected_version, "a PDU of another version");
  if (pdu.type == Type::serial_notify) return on_notify(now, pdu);
  if (state_ == State::asking && pdu.type == Type::cache_response) return on_response(pdu);
  if (state_ == State::asking && pdu.type == Type::cache_reset && serial_) {
    serial_.reset();
    ask(now);
    return Ok{};
  }
  if (state_ != State::receiving) return refuse(pdu, ErrorCode::corrupt_data, "a PDU out of turn");
  deadline_ = now + kLongestSilence;
  switch (pdu.type) {
    case Type::ipv4_prefix:
      return on_prefix(pdu, Family::ipv4);
    case Type::ipv6_prefix:
      return on_prefix(pdu, Family::ipv6);
    case Type::router_key:  // for BGPsec
      return Ok{};
    case Type::end_of_data:
      return on_end_of_data(now, pdu);
    default:
      return refuse(pdu, ErrorCode::unsupported_type, "a PDU of unexpected type");
  }
}

Result<> RtrSession::on_notify(Time now, const Pdu& pdu) {
  notified_serial_ = pdu.body().u32();
  if (state_ == State::idle && notified_serial_ != serial_) ask(now);
  return Ok{};
}

Result<> RtrSession::on_response(const Pdu& pdu) {
  if (serial_ && pdu.field != session_id_)
    return refuse(pdu, ErrorCode::corrupt_data, "changes of another session");
  session_id_ = pdu.field;
  state_ = State::receiving;
  return Ok{};
}

Result<> RtrSession::on_prefix(const Pdu& pdu, Family family) {
  Reader in = pdu.body();
  const bool is_announcement = (in.u8() & 1) != 0;
  const uint8_t length = in.u8();
  const uint8_t max_length = in.u8();
  in.skip(1);
  const IpAddress address = IpAddress::from(family, in.take(address_bytes(family)));
  const config::Asn asn = in.u32();
  if (!in.ok() || !in.empty() || length > max_length || max_length > address_bits(family))
    return refuse(pdu, ErrorCode::corrupt_data, "a malformed prefix");
  if (changes_.size() + (serial_ ? vrps_->size() : 0) >= kMostVrps)
    return refuse(pdu, ErrorCode::corrupt_data, "too many prefixes");
  const Vrp vrp{Prefix{address, length}.network(), max_length, asn};
  if (is_announcement) {
    changes_.announce(vrp);
  } else {
    changes_.withdraw(vrp);
  }
  return Ok{};
}

// Only here does the data change, so a response that breaks off changes nothing.
Result<> RtrSession::on_end_of_data(Time now, const Pdu& pdu) {
  Reader in = pdu.body();
  const uint32_t serial = in.u32();
  Duration refresh = 1h;  // section 6 has the defaults and the ranges
  Duration expire = 2h;
  if (version_ > 0) {
    refresh = std::clamp<Duration>(in.u32() * 1s, 1s, 24h);
    in.skip(sizeof(uint32_t));  // the retry interval
    expire = std::clamp<Duration>(in.u32() * 1s, 10min, 48h);
  }
  if (!in.ok() || !in.empty() || pdu.field != session_id_)
    return refuse(pdu, ErrorCode::corrupt_data, "a malformed End of Data");
  if (!serial_ || changes_.size() > 0) {
    const VrpTable none;
    auto next = (serial_ ? *vrps_ : none).with(std::exchange(changes_, {}));
    if (!next && next.error() == VrpTable::Conflict::unknown_withdrawal)
      return refuse(pdu, ErrorCode::unknown_withdrawal, "the withdrawal of an unknown prefix");
    if (!next) return refuse(pdu, ErrorCode::duplicate_announcement, "the same prefix twice");
    vrps_ = std::make_shared<const VrpTable>(*std::move(next));
  }
  serial_ = serial;
  state_ = State::idle;
  expires_at_ = now + expire;
  deadline_ = now + std::min(refresh, expire / 2);
  if (notified_serial_.value_or(serial) != serial) ask(now);
  return Ok{};
}

Error RtrSession::on_error_report(const Pdu& pdu) {
  const ErrorCode code{pdu.field};
  was_refused_its_version_ = code == ErrorCode::unsupported_version && version_ > 0 && !session_id_;
  if (code == ErrorCode::no_data) return fail("it has no data yet");
  Reader in = pdu.body();
  in.skip(in.u32());
  const Bytes text = in.take(in.u32());
  return fail("it reports error {}: {}", pdu.field, legible(text_of(text), kLongestQuote));
}

Error RtrSession::refuse(const Pdu& pdu, ErrorCode code, std::string_view what) {
  Appender out(output_);
  write_header(out, version_, Type::error_report, raw(code),
               2 * sizeof(uint32_t) + pdu.bytes.size() + what.size());
  for (const Bytes part : {pdu.bytes, bytes_of(what)}) {
    out.u32(static_cast<uint32_t>(part.size()));
    out.bytes(part);
  }
  return fail("it sent {}", what);
}

}  // namespace perch::rpki
