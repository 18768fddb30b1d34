// The part of the Fabric that sends the signals of fencing by way of the leader too, once their link has long
// been down. Such a signal is merely late, which the rules allow for: each time in it is one that remains,
// and is counted from its arrival. It says nothing of the link, and renews no lease.

#include "base/archive.h"
#include "node/fabric.h"

namespace perch::node {
namespace {

// For each peer and report. Signals are repeated, so the others follow as these have their effect.
constexpr size_t kMaxDetours = 128;

}  // namespace

void Fabric::add_detour(const Link& to, CustomerId customer, const ownership::Signal& signal) {
  const auto* request = std::get_if<ownership::LeaveRequest>(&signal);
  const auto* ack = std::get_if<ownership::LeaveAck>(&signal);
  if (request == nullptr && ack == nullptr) return;
  auto& signals = detours_[to.incarnation()];
  const std::tuple key(customer, request != nullptr ? request->term : ack->term, signal.index());
  if (signals.size() < kMaxDetours || signals.contains(key)) signals[key] = save(signal);
}

void Fabric::report_detours(proto::Report& report) {
  for (const auto& [to, signals] : std::exchange(detours_, {})) {
    for (const auto& [key, signal] : signals) {
      proto::PassedSignal& passed = *report.add_signals();
      passed.mutable_peer()->set_incarnation(raw(to));
      passed.set_customer(raw(std::get<CustomerId>(key)));
      passed.set_signal(signal.data(), signal.size());
    }
  }
}

std::optional<Bundle> Fabric::receive(const proto::PassedSignal& passed) {
  Link& link = *link_to(ownership::from_proto(passed.peer()));
  const Bytes signal = bytes_of(passed.signal());
  if (link.liveness_ == ownership::Liveness::gone || signal.size() > wire::kMaxPayloadBytes)
    return std::nullopt;
  link.used_at_ = network_.now();
  reassembled_.resize(wire::RecordHeader::kBytes + signal.size());
  Writer out(reassembled_);
  Writer(wire::write(out, {wire::RecordKind::signal, CustomerId{passed.customer()}}, signal.size()))
      .bytes(signal);
  return Bundle{&link, /*expired=*/true, reassembled_, passed.is_from_host()};
}

}  // namespace perch::node
