#include "fence_check.h"

#include "io/parking.h"
#include "ownership/term.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

size_t digest(Bytes frame) { return std::hash<std::string_view>{}(text_of(frame)); }

}  // namespace

void FenceCheck::observe(const Machine& gate, runtime::Socket socket, bool sent, const Datagram& datagram) {
  if (socket == runtime::Socket::fabric) sent ? note_heads(datagram.bytes) : on_bundle(gate, datagram.bytes);
  if (socket == runtime::Socket::outside && sent) {
    if (!wire::for_each_frame(datagram.bytes, [&](Vni, Bytes frame) { on_let_out(gate, frame); })) {
      complain_(fmt::format("{} sent a malformed datagram", gate.name()));
    }
  }
}

void FenceCheck::note_heads(Bytes bundle) {
  Reader in(bundle);
  const auto header = wire::read_fabric_header(in);
  while (header && header->has_records() && wire::has_entries(in)) {
    const wire::Record record = wire::read_record(in).value();
    if (record.header.kind != wire::RecordKind::head) continue;
    Reader payload(record.payload);
    const wire::Ticket ticket = wire::read_head(payload).ticket;
    heads_[{header->from, record.header.customer, ticket}] = copy_of(payload.rest());
  }
}

// As much of the frame as the host has seen: all its headers.
Buffer FenceCheck::spliced(Incarnation gate, const wire::Record& record) {
  Reader in(record.payload);
  const wire::Splice splice = wire::read_splice(in);
  const Bytes head = heads_[{gate, record.header.customer, splice.ticket}];
  Buffer frame = copy_of(in.rest());
  append(frame, head.subspan(std::min<size_t>(splice.from, head.size())));
  return frame;
}

void FenceCheck::on_bundle(const Machine& gate, Bytes bundle) {
  Reader in(bundle);
  const auto header = wire::read_fabric_header(in);
  Round& round = rounds_[gate.address()];
  while (header && header->has_records() && wire::has_entries(in)) {
    const wire::Record record = wire::read_record(in).value();
    const wire::RecordKind kind = record.header.kind;
    if (kind == wire::RecordKind::signal || kind == wire::RecordKind::relayed ||
        kind == wire::RecordKind::refusal)
      continue;
    if (std::exchange(round.at, gate.now()) != gate.now()) round.origins.clear();
    const bool is_splice = kind == wire::RecordKind::splice;
    const bool is_segment = kind != wire::RecordKind::frame && !is_splice;
    round
        .origins[is_splice ? digest(spliced(header->to, record))
                           : digest(record.payload.subspan(is_segment ? wire::Provenance::kBytes : 0))]
        .push_back({record.header.customer, record.header.epoch, header->from, is_segment});
  }
}

void FenceCheck::on_let_out(const Machine& gate, Bytes frame) {
  const auto& origins = rounds_[gate.address()].origins;
  auto found = origins.find(digest(frame));
  for (const bool tunnelled : {true, false}) {
    if (found == origins.end()) found = origins.find(digest(frame.first(io::head_bytes(frame, tunnelled))));
  }
  if (found == origins.end())
    return complain_(fmt::format("{} let out a frame that no host had sent", gate.name()));

  // Customers may send equal frames only by chance; their MACs differ.
  const History& history = histories_[found->second.front().customer];
  const auto in_order = std::ranges::find_if(found->second, [&](const Origin& origin) {
    return origin.epoch >= history.voice && ownership::term_of(origin.epoch) >= history.term;
  });
  check(gate, in_order == found->second.end() ? found->second.front() : *in_order);
}

void FenceCheck::check(const Machine& gate, const Origin& origin) {
  History& history = histories_[origin.customer];
  const Epoch term = ownership::term_of(origin.epoch);
  const auto complain = [&](std::string_view what) {
    complain_(fmt::format("customer {}: {} let out epoch {} {}", raw(origin.customer), gate.name(),
                          raw(origin.epoch), what));
  };
  if (term < history.term)
    return complain(fmt::format("after {} had started term {}", history.gate, raw(history.term)));
  if (origin.epoch < history.voice) return complain("after its shadow had spoken");
  if (term == history.term && gate.name() != history.gate) return complain("as did another gate");
  if (history.senders.emplace(origin.epoch, origin.host).first->second != origin.host)
    return complain("from two hosts");
  terms_ += std::exchange(history.term, term) != term ? 1 : 0;
  history.gate = gate.name();
  if (origin.is_segment) history.voice = origin.epoch;
}

}  // namespace perch::sim
