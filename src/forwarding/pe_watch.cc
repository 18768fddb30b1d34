#include "forwarding/pe_watch.h"

#include "config/asbrs.h"
#include "forwarding/exit.h"

namespace perch::forwarding {
namespace {

constexpr Duration kIntervalIfNeverHeard = 60s;

// Longer than a failover or a promotion takes. Probes are counted and not timed, so an outage of our own
// costs one.
constexpr uint8_t kProbesUntilSilent = 6;

// A reflector may hold routes from before a fault for 112 s, and we may outlast that reflector by 115 s.
constexpr Duration kFaultMatters = 230s;

std::optional<wire::Hop> hop_toward(Time now, Ipv4Address pe, uint64_t attempt, const Interfaces& interfaces,
                                    Neighbours& neighbours) {
  const auto flow = static_cast<uint32_t>(mix(uint64_t{pe.value} << 8 ^ attempt));
  const auto neighbour = core_neighbour(interfaces, neighbours, pe, flow);
  if (!neighbour) return std::nullopt;
  const auto hop = neighbours.hop_to(interfaces.core(), IpAddress::from(*neighbour));
  if (!hop) neighbours.resolve(now, interfaces.core(), IpAddress::from(*neighbour));
  return hop;
}

}  // namespace

// With no body its reply would be all zeros, for which routers do not agree on the checksum.
void ping_pe(Time now, Ipv4Address pe, const Interfaces& interfaces, Neighbours& neighbours,
             wire::FrameSink& out) {
  const config::Router& router = interfaces.config().outline();
  const bool is_asbr = router.border() && config::asbr_at(router.site, pe) != nullptr;
  if (const auto hop = is_asbr ? neighbours.hop_to(interfaces.core(), IpAddress::from(pe))
                               : hop_toward(now, pe, now.time_since_epoch().count(), interfaces, neighbours))
    wire::add_probe_frame(out, *hop, interfaces.core_address(), pe,
                          {wire::kEchoRequest.ipv4, wire::kPingOfPe, bytes_of("perch")},
                          is_asbr ? wire::ProbeBy::label : wire::ProbeBy::icmp);
}

void probe_pe(Time now, Ipv4Address pe, wire::ProbeFor purpose, uint8_t attempt, bool is_missing_sandbox,
              const Interfaces& interfaces, Neighbours& neighbours, wire::FrameSink& out) {
  const auto hop = hop_toward(now, pe, attempt, interfaces, neighbours);
  if (!hop) return;
  const wire::PeProbe probe(pe);
  const wire::IcmpMessage request = probe.message(purpose);
  wire::add_probe_frame(out, *hop, interfaces.core_address(), pe, request);
  if (is_missing_sandbox)
    wire::add_probe_frame(out, *hop, interfaces.core_address(), pe, request, wire::ProbeBy::tunnel);
}

bool PeWatch::is_silent(const Pe& pe) {
  return (pe.was_heard || pe.is_sandbox) && pe.unanswered >= kProbesUntilSilent;
}

bool PeWatch::is_retried(const Pe& pe) { return pe.unanswered > 0 && pe.unanswered < kProbesUntilSilent; }

// Whole intervals, so that the probes of a sandbox share one entry in its journal.
Time PeWatch::due_at(const Pe& pe) {
  if (is_retried(pe)) return pe.probed_at + kRetryInterval;
  const bool should_answer = pe.was_heard || pe.is_sandbox || pe.unanswered == 0;
  return pe.probed_at + (should_answer ? kInterval : kIntervalIfNeverHeard) -
         pe.probed_at.time_since_epoch() % kInterval;
}

void PeWatch::on_reply(Time now, Ipv4Address from, Bytes body) {
  const auto pe = std::ranges::lower_bound(pes_, from, {}, &Pe::address);
  if (pe == pes_.end() || pe->address != from) return;
  const bool was_silent = is_silent(*pe);
  pe->unanswered = 0;
  pe->was_heard = true;
  pe->heard_at = now;
  if (pe->is_sandbox && body.size() == sizeof(uint32_t)) {
    const Time fault = now - Reader(body).u32() * 1ms;
    const auto [first, last] = pe->faults.value_or(std::pair(fault, fault));
    pe->faults = {std::min(first, fault), std::max(last, fault)};
  }
  poll_at_ = std::min(poll_at_, was_silent ? now : due_at(*pe));
}

void PeWatch::follow(Time now, const routing::RemotePes& in_table) {
  const std::vector<Pe> before = std::exchange(pes_, {});
  pes_.reserve(std::min(in_table.size(), kMostPes));
  auto known = before.begin();
  for (const auto& [address, counts] : in_table) {
    if (pes_.size() == kMostPes) break;
    while (known != before.end() && known->address < address) ++known;
    const bool is_known = known != before.end() && known->address == address;
    pes_.push_back(is_known ? *known : Pe{.address = address, .heard_at = now});
    Pe& pe = pes_.back();
    pe.is_sandbox = counts.sandbox_paths != 0;
    if (pe.faults && now >= pe.faults->second + kFaultMatters) pe.faults.reset();
  }
}

// If more are due than one poll takes, those that have missed a probe go first, and the rest take turns.
void PeWatch::poll(Time now, const routing::RemotePes& in_table, const Interfaces& interfaces,
                   Neighbours& neighbours, wire::FrameSink& out,
                   const std::optional<routing::VouchedPes>& vouched) {
  follow(now, in_table);
  // One that has missed a probe must answer for itself: a border stops naming it when it drops its routes.
  const auto is_vouched_for = [&](const Pe& pe) {
    return vouched && pe.is_sandbox && pe.unanswered == 0 && vouched->contains(pe.address);
  };
  polled_at_ = now;
  size_t sent = 0;
  const auto probe_if_due = [&](Pe& pe) {
    if (sent == kMostProbesInAPoll || is_vouched_for(pe) || (pe.probed_at != Time{} && due_at(pe) > now))
      return;
    probe_pe(now, pe.address, wire::ProbeFor::routing, pe.unanswered, pe.is_sandbox && pe.unanswered > 0,
             interfaces, neighbours, out);
    pe.probed_at = now;
    if (pe.unanswered < kProbesUntilSilent) ++pe.unanswered;
    ++sent;
  };
  for (Pe& pe : pes_) {
    if (is_retried(pe)) probe_if_due(pe);
  }
  for (size_t turn = 0; turn < pes_.size() && sent < kMostProbesInAPoll; ++turn) {
    next_probed_ %= pes_.size();
    probe_if_due(pes_[next_probed_++]);
  }
  poll_at_ = kNever;
  for (Pe& pe : pes_) {
    const bool is_vouched = is_vouched_for(pe);
    poll_at_ = std::min(poll_at_, is_vouched ? vouched->until : due_at(pe));
    if (!is_vouched) continue;
    pe.heard_at = pe.was_heard ? std::max(pe.heard_at, vouched->heard_at) : vouched->heard_at;
    pe.was_heard = true;
  }
}

Time PeWatch::next_deadline(const routing::RemotePes& in_table) const {
  const bool has_changed = std::min(in_table.size(), kMostPes) != pes_.size();
  return has_changed ? polled_at_ + kLeastGap : std::max(poll_at_, polled_at_ + kLeastGap);
}

std::vector<routing::SilentPe> PeWatch::silent() const {
  std::vector<routing::SilentPe> silent;
  for (const Pe& pe : pes_) {
    if (is_silent(pe)) silent.push_back({pe.address, pe.heard_at, pe.was_heard});
  }
  return silent;
}

std::vector<routing::RestartedPe> PeWatch::restarted() const {
  std::vector<routing::RestartedPe> restarted;
  for (const Pe& pe : pes_) {
    if (pe.faults) restarted.push_back({pe.address, pe.faults->first, pe.faults->second});
  }
  return restarted;
}

// The fault's age in milliseconds.
Buffer PeWatch::body_of_reply(Time now) const {
  Buffer body;
  if (own_fault_ && now < *own_fault_ + kFaultMatters)
    Appender(body).u32(static_cast<uint32_t>(std::max(now - *own_fault_, Duration{}) / 1ms));
  return body;
}

}  // namespace perch::forwarding
