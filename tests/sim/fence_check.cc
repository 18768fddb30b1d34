#include "fence_check.h"

#include "base/archive.h"
#include "io/underlay/echo.h"
#include "io/underlay/flood_probes.h"
#include "io/underlay/gateway_watch.h"
#include "io/underlay/path_probe.h"
#include "lab/world/path_probes.h"
#include "ownership/signals.h"
#include "wire/bfd.h"
#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

// What rule 4 allows a replaced gate that has not left, whatever the product's own timers are.
constexpr Duration kLateFramesFor = 825ms;

size_t digest(Bytes frame) { return std::hash<std::string_view>{}(text_of(frame)); }

// The only frames that an I/O node sends of its own accord.
bool is_path_probe(const Machine& gate, Endpoint to, Bytes bytes) {
  const auto frame = wire::parse_ethernet(bytes);
  const auto is_echo = [&] {
    return io::parse_echo(bytes) && (lab::parse_echo(*frame, 0) || lab::parse_echo(*frame, 1));
  };
  return frame && (lab::parse_path_probe(*frame) || is_echo()) &&
         io::numbered_probe_mac(frame->source, 0) == io::probe_mac(gate.name(), to.address);
}

}  // namespace

void FenceCheck::observe(const Machine& gate, runtime::Socket socket, bool sent, const Datagram& datagram) {
  tables_.on_activity(gate, !sent);
  if (socket == runtime::Socket::fabric) {
    if (Reader in(datagram.bytes); !sent) tables_.on_heard(gate, wire::read_fabric_header(in).value().from);
    bundles_.for_each_record(datagram.bytes,
                             [&](const wire::FabricHeader& header, const wire::Record& record) {
                               if (!sent) {
                                 tables_.on_received(gate, header.from, record);
                                 return note_origin(gate, header, record);
                               }
                               tables_.on_sent(gate, record);
                               note_leave_ack(header, record);
                             });
  }
  if (socket == runtime::Socket::outside && sent) {
    const auto on_frame = [&](Vni vni, Bytes tagged) {
      Buffer copy;
      wire::Frame frame{{vni}, tagged};
      wire::remove_tags(frame, copy);
      if (!is_path_probe(gate, datagram.peer, frame.bytes)) on_let_out(gate, frame.bytes);
    };
    if (!wire::for_each_frame(datagram.bytes, on_frame)) {
      complain_(fmt::format("{} sent a malformed datagram", gate.name()));
    }
  }
}

void FenceCheck::note_leave_ack(const wire::FabricHeader& header, const wire::Record& record) {
  if (record.header.kind != wire::RecordKind::signal) return;
  const auto signal = load<ownership::Signal>(record.payload).value();
  if (const auto* ack = std::get_if<ownership::LeaveAck>(&signal))
    histories_[record.header.customer].left.emplace(header.from, ack->term);
}

// A gate that succeeds itself sends no LeaveAck.
bool FenceCheck::History::has_left(Incarnation by, Epoch earlier) const {
  const auto latest = latest_terms.find(by);
  return left.contains({by, earlier}) || (latest != latest_terms.end() && latest->second > earlier);
}

void FenceCheck::note_origin(const Machine& gate, const wire::FabricHeader& header,
                             const wire::Record& record) {
  using enum wire::RecordKind;
  const wire::RecordKind kind = record.header.kind;
  if (kind == signal || wire::is_between_gates(kind)) return;
  Round& round = rounds_[gate.address()];
  if (std::exchange(round.at, gate.now()) != gate.now()) round.origins.clear();
  const bool is_segment = wire::is_segment(kind);
  const size_t frame_at = is_segment ? wire::Provenance::kBytes : 0;
  const size_t key = digest(record.payload.subspan(frame_at));
  Reader payload(record.payload);
  round.origins[key].push_back({record.header.customer, record.header.epoch, header.from, header.to,
                                is_segment,
                                is_segment ? wire::read_provenance(payload).position : Position{}});
}

void FenceCheck::on_let_out(const Machine& gate, Bytes frame) {
  const auto& origins = rounds_[gate.address()].origins;
  auto found = origins.find(digest(frame));
  if (found == origins.end()) {
    if (!tables_.on_forwarded(gate, frame))
      complain_(fmt::format("{} let out a frame that no host had sent", gate.name()));
    return;
  }

  // Customers may send equal frames only by chance; their MACs differ.
  const History& history = histories_[found->second.front().customer];
  const auto in_order = std::ranges::find_if(
      found->second, [&](const Origin& origin) { return is_in_order(gate.true_time(), history, origin); });
  const Origin& origin = in_order == found->second.end() ? found->second.front() : *in_order;
  const auto ethernet = wire::parse_ethernet(frame);
  if (ethernet) tables_.on_let_out(origin.customer, ethernet->source, origin.position);
  if (const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
      packet && wire::parse_bfd(*packet))
    tables_.on_bfd_let_out(gate, origin.customer, origin.host);
  check(gate, origin, ethernet && ethernet->type == wire::EtherType::arp);
}

// A gate that has been replaced, and has not left, may let out what it had queued, for a moment, as long as
// the owner that it served is still the owner: that owner's own frames (rule 4).
bool FenceCheck::is_in_order(Time now, const History& history, const Origin& origin) {
  if (history.has_left(origin.gate, ownership::term_of(origin.epoch))) return false;
  if (ownership::term_of(origin.epoch) >= history.term) return origin.epoch >= history.voice;
  const bool is_for_owner = origin.host == history.owner && origin.epoch > history.predecessors_epoch;
  const Time replaced_at = history.began_at.upper_bound(origin.epoch)->second;
  return is_for_owner && now < replaced_at + kLateFramesFor;
}

void FenceCheck::check(const Machine& gate, const Origin& origin, bool is_arp) {
  History& history = histories_[origin.customer];
  const Epoch term = ownership::term_of(origin.epoch);
  const auto complain = [&](std::string_view what) {
    complain_(fmt::format("customer {}: {} let out epoch {} {}", raw(origin.customer), gate.name(),
                          raw(origin.epoch), what));
  };
  if (history.has_left(origin.gate, term)) return complain("after it had left that term");
  history.latest_terms[origin.gate] = term;
  if (!is_in_order(gate.true_time(), history, origin)) {
    return complain(term < history.term
                        ? fmt::format("after {} had started term {}", history.gate, raw(history.term))
                        : "after its shadow had spoken");
  }
  if (term == history.term && gate.name() != history.gate) return complain("as did another gate");
  if (history.senders.emplace(origin.epoch, origin.host).first->second != origin.host)
    return complain("from two hosts");
  if (term < history.term) return;

  const bool is_new_term = term != history.term;
  // A promoted shadow begins with announcements.
  if (origin.is_segment || origin.epoch == term || is_arp) {
    if (origin.host != history.owner) history.predecessors_epoch = history.owners_epoch;
    history.owner = origin.host;
    history.owners_epoch = origin.epoch;
  }
  if (is_new_term) {
    ++terms_;
    history.term = term;
    history.began_at[term] = gate.true_time();
    history.gate = gate.name();
  }
  if (origin.is_segment) history.voice = origin.epoch;
}

}  // namespace perch::sim
