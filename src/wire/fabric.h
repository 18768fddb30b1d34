#pragma once

// The datagrams that I/O nodes and hosts exchange: a header, then any number of records, then any padding. An
// empty bundle is a heartbeat. node/seals.h fills in the header's tag and sequence number.

#include <algorithm>
#include <optional>

#include "base/reader.h"
#include "base/time.h"
#include "base/writer.h"
#include "wire/frame.h"
#include "wire/padding.h"

namespace perch::wire {

// The format in which a bundle's header last changed, whatever the site is at: a process must be able to say
// that its predecessor is gone before it has heard from any leader.
inline constexpr uint8_t kFabricVersion = 5;

enum class BundleKind : uint8_t {
  watching,  // the sender wants heartbeats in return
  answering,
  gone,   // in place of records, the incarnation that was at the sender's port, and that port
  hello,  // not sealed; in place of records, the sender's certificate
  hello_back,
  mtu_probe,  // zeros, up to the size that is being tried
  mtu_ack,    // the size of a probe that has come, or zero; then the sender's SwitchMtus
  part,       // see wire/bundle_parts.h
  busy,       // no stamp or echo; see node/fabric_busy.cc
  renewal,    // only a lease, in answer to a busy notice that has asked for one; see node/deputy_lease.h
};

// Of the leases that a datagram's sender has granted to its receiver; see ownership/link_lease.h.
struct LeaseRenewal {
  uint32_t generation = 0;
  Time until{};  // by the receiver's clock

  auto operator<=>(const LeaseRenewal&) const = default;
};

struct FabricHeader {
  static constexpr size_t kBytes = 70;
  static constexpr size_t kTagAt = 1;
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kSequenceAt = kTagAt + kTagBytes;  // the tag covers all from here on
  static constexpr size_t kKindAt = kSequenceAt + sizeof(uint64_t);

  BundleKind kind{};
  Incarnation from{};
  Incarnation to{};
  Time stamp;  // by the sender's clock
  Time echo;   // the latest stamp that the sender has had from the receiver
  uint64_t sequence = 0;
  LeaseRenewal lease;  // a busy notice asks for one with generation zero, and the time by its sender's clock

  [[nodiscard]] bool has_records() const { return kind < BundleKind::gone; }
  [[nodiscard]] bool needs_link() const { return has_records() || kind >= BundleKind::mtu_probe; }
};

// A gap among the even sequence numbers is a loss. A probe of the MTU is often lost on a sound path, so it
// takes an odd one. So does a "gone", which no link counts as having arrived.
constexpr bool counts_for_loss(uint64_t sequence) { return sequence != 0 && sequence % 2 == 0; }
constexpr uint64_t next_sequence(uint64_t last, BundleKind kind) {
  return kind == BundleKind::mtu_probe || kind == BundleKind::gone ? (last + 1) | 1 : (last | 1) + 1;
}

enum class RecordKind : uint8_t {
  frame,
  segment,       // host to gate: a Provenance, then a TCP frame or nothing
  lone_segment,  // the same, from an owner that has not waited for its shadow
  relayed,       // a frame that reached a gate after it had left
  signal,        // see ownership/signals.h
  // For parked frames; see wire/head.h.
  head,
  splice,
  refusal,  // host to gate: the Ticket of a frame that it needs whole
  sequel,   // host to gate: the Ticket of a frame that it has answered, then another frame that comes of it
  // Gate to next gate, with no payload: the port's switch floods the customer's unicast frames. With no port,
  // between a gate and its standby: a proto::CountsCopy.
  flooding,
  last_words,      // host to gate, with no payload: it is crashing while it works for the customer
  silent_gateway,  // gate to owner, with no payload: the core's gateway at `port.via` has stopped answering
  stuck,           // host to gate, in a busy notice, with no payload: one call for the customer does not end
  // Between I/O nodes, of the switch at `port.via`; see io/underlay/path_comparison.h.
  path_question,
  path_answer,
  granted,   // gate to host: the Ticket of a frame that the host has kept, and that the gate will not reclaim
  verdict,   // host to gate: the Verdict on a frame from `port.vni`, then its Ticket if it was parked
  sessions,  // owner to gate: a 32-bit session_digest() for each BGP session that is up
  table,     // between an owner and an I/O node: a message of fib/stream.h
};

constexpr bool is_between_gates(RecordKind kind) {
  return kind == RecordKind::relayed || kind == RecordKind::flooding;
}

constexpr bool compares_paths(RecordKind kind) {
  return kind == RecordKind::path_question || kind == RecordKind::path_answer;
}

constexpr bool is_segment(RecordKind kind) {
  return kind == RecordKind::segment || kind == RecordKind::lone_segment;
}

struct RecordHeader {
  static constexpr size_t kBytes = 22;

  RecordKind kind{};
  CustomerId customer{};
  Epoch epoch{};
  Port port;
};

struct Record {
  RecordHeader header;
  Bytes payload;
};

// What a segment has come of.
struct Provenance {
  static constexpr size_t kBytes = 20;

  Position position;
  Revision revision{};
};

inline constexpr size_t kMaxPayloadBytes = kMaxFrameBytes + Provenance::kBytes;

inline void write(Writer& out, const FabricHeader& header) {
  out.u8(kFabricVersion);
  std::ranges::fill(out.extend(FabricHeader::kTagBytes), 0);
  out.u64(header.sequence);
  out.u8(raw(header.kind));
  out.u64(raw(header.from));
  out.u64(raw(header.to));
  out.u64(header.stamp.time_since_epoch().count());
  out.u64(header.echo.time_since_epoch().count());
  out.u32(header.lease.generation);
  out.u64(header.lease.until.time_since_epoch().count());
}

inline std::optional<FabricHeader> read_fabric_header(Reader& in) {
  // Two bits are dropped so that no arithmetic on a forged time can overflow.
  const auto time = [&in] { return Time(Duration(in.u64() & (~uint64_t{0} >> 2))); };
  if (in.u8() != kFabricVersion) return std::nullopt;
  in.take(FabricHeader::kTagBytes);
  const uint64_t sequence = in.u64();
  const FabricHeader header{
      BundleKind{in.u8()}, Incarnation{in.u64()}, Incarnation{in.u64()}, time(), time(), sequence,
      {in.u32(), time()}};
  if (!in.ok() || header.kind > BundleKind::renewal) return std::nullopt;
  return header;
}

// Returns the room for the payload.
inline MutableBytes write(Writer& out, const RecordHeader& header, size_t payload_bytes) {
  Writer fields(out.extend(RecordHeader::kBytes));
  fields.u16(static_cast<uint16_t>(payload_bytes));
  fields.u64(uint64_t{raw(header.kind)} << 56 | raw(header.port.vni));
  fields.u32(header.port.via.value);
  fields.u32(raw(header.customer));
  fields.u32(raw(header.epoch));
  return out.extend(payload_bytes);
}

// In place, as copying fields that were just written is slow. False if it is malformed.
inline bool read_record(Reader& in, Record& record) {
  Reader fields(in.take(RecordHeader::kBytes));
  if (!in.ok()) return false;
  const size_t size = fields.u16();
  const uint64_t kind_and_circuit = fields.u64();
  record.header.kind = static_cast<RecordKind>(kind_and_circuit >> 56);
  record.header.port = {CircuitKey{kind_and_circuit << 8 >> 8}, {fields.u32()}};
  record.header.customer = CustomerId{fields.u32()};
  record.header.epoch = Epoch{fields.u32()};
  record.payload = in.take(size);
  return in.ok() && size <= kMaxPayloadBytes && record.header.kind <= RecordKind::table;
}

inline std::optional<Record> read_record(Reader& in) {
  Record record;
  return read_record(in, record) ? std::optional(record) : std::nullopt;
}

inline void write(Writer& out, const Provenance& provenance) {
  out.u32(raw(provenance.position.epoch));
  out.u64(provenance.position.index);
  out.u64(raw(provenance.revision));
}

inline Provenance read_provenance(Reader& in) { return {{Epoch{in.u32()}, in.u64()}, Revision{in.u64()}}; }

}  // namespace perch::wire
