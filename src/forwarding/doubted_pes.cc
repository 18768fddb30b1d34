#include "forwarding/doubted_pes.h"

namespace perch::forwarding {
namespace {

// Three seconds, which is longer than a gate's failover takes. The last probe has had no time for its answer.
constexpr Duration kInterval = 500ms;
constexpr uint8_t kProbesUntilDark = 7;

}  // namespace

void DoubtedPes::on_reply(Ipv4Address from) {
  const auto pe = std::ranges::lower_bound(pes_, from, {}, &Pe::address);
  if (pe != pes_.end() && pe->address == from) pe->unanswered = 0;
}

void DoubtedPes::poll(Time now, std::span<const Ipv4Address> doubted, const routing::RemotePes& in_table,
                      const Interfaces& interfaces, Neighbours& neighbours, wire::FrameSink& out) {
  const std::vector<Pe> before = std::exchange(pes_, {});
  auto known = before.begin();
  for (const auto& [address, counts] : in_table) {
    if (counts.sandbox_paths == 0 || !std::ranges::binary_search(doubted, address)) continue;
    while (known != before.end() && known->address < address) ++known;
    pes_.push_back(known != before.end() && known->address == address ? *known : Pe{.address = address});
  }
  size_t sent = 0;
  for (size_t turn = 0; turn < pes_.size() && sent < PeWatch::kMostProbesInAPoll; ++turn) {
    next_probed_ %= pes_.size();
    Pe& pe = pes_[next_probed_++];
    if (now < pe.due_at) continue;
    probe_pe(now, pe.address, wire::ProbeFor::forwarding, pe.attempt++, pe.unanswered > 0, interfaces,
             neighbours, out);
    pe.due_at = now + kInterval;
    if (pe.unanswered < kProbesUntilDark) ++pe.unanswered;
    ++sent;
  }
  poll_at_ = now + kInterval;
  for (const Pe& pe : pes_) poll_at_ = std::min(poll_at_, std::max(pe.due_at, now + PeWatch::kLeastGap));
}

std::vector<Ipv4Address> DoubtedPes::dark() const {
  std::vector<Ipv4Address> dark;
  for (const Pe& pe : pes_) {
    if (pe.unanswered >= kProbesUntilDark) dark.push_back(pe.address);
  }
  return dark;
}

}  // namespace perch::forwarding
