#include "lab/check/ledger.h"

#include "base/random.h"
#include "lab/check/view.h"

namespace perch::lab {
namespace {

using Kind = Incident::Kind;

// A longer pause between two packets is not time in which "packets were being sent".
constexpr Duration kSendingPause = 100ms;

constexpr size_t kRememberedFlows = 1 << 13;
constexpr size_t kMaxSuspects = 1 << 20;
constexpr size_t kMaxDescribedSuspects = 1 << 14;

uint64_t flow_hash(const SentPacket& packet) {
  return mix(mix(packet.destination.bits) + (uint64_t{packet.customer} << 32 | packet.sender));
}

void raise(Duration& worst, Duration value) { worst = std::max(worst, value); }

std::string exit_name(const Plan& plan, Exit exit) {
  if (exit.customer >= plan.customers().size()) return "a label that is nobody's";
  const CustomerPlan& customer = plan.customer(exit.customer);
  return fmt::format("{} of site-{}/{}", is_reflector(exit.peer) ? "the backbone" : peer_name(exit.peer),
                     customer.name.site, customer.local_name);
}

}  // namespace

uint64_t Ledger::sent(const SentPacket& packet) {
  open_.push_back({packet});
  seen_.push_back(false);
  return seen_.size() - 1;
}

bool Ledger::same_vpn(CustomerIndex a, CustomerIndex b) const {
  const size_t customers = plan_.customers().size();
  return a == b || (a < customers && b < customers && plan_.customer(a).vpn == plan_.customer(b).vpn);
}

Ledger::Flow& Ledger::flow_of(const SentPacket& packet) {
  auto& flows = flows_[packet.customer];
  if (!flows) [[unlikely]]
    flows = std::make_unique<std::array<Flow, 2>>();
  return (*flows)[raw(packet.direction())];
}

std::string Ledger::describe(const Arrival& arrival) const {
  return fmt::format("packet {} to {} came out at {}", arrival.number, arrival.destination.widen().address,
                     exit_name(plan_, arrival.exit));
}

void Ledger::check_isolation(Time now, const Arrival& arrival) {
  if (!same_vpn(arrival.customer, arrival.exit.customer)) misdelivered(now, arrival);
}

void Ledger::misdelivered(Time now, const Arrival& arrival) {
  recorder_.incident(Kind::misdelivered, arrival.customer, now, [&] { return describe(arrival); });
}

void Ledger::arrived(Time now, const Arrival& arrival) {
  if (!same_vpn(arrival.customer, arrival.exit.customer)) return misdelivered(now, arrival);
  const auto evidence = [&] { return describe(arrival); };
  if (!arrival.intact || arrival.number >= seen_.size()) {
    return recorder_.incident(Kind::corrupted, arrival.customer, now, evidence);
  }
  if (seen_[arrival.number]) return recorder_.incident(Kind::duplicated, arrival.customer, now, evidence);
  seen_[arrival.number] = true;
  if (arrival.number < first_open_) {
    return recorder_.note(arrival.customer, now, [](Figures& figures) { ++figures.packets_late; });
  }
  Entry& entry = open_[arrival.number - first_open_];
  if (arrival.size != entry.size || arrival.destination != entry.destination) {
    return recorder_.incident(Kind::corrupted, arrival.customer, now, evidence);
  }
  if (arrival.exit == entry.exit) return deliver(now, entry, arrival);
  went_astray(now, entry, arrival);
}

void Ledger::deliver(Time now, Entry& entry, const Arrival& arrival) {
  entry.arrived = now;
  entry.arrival_number = arrivals_++;
  if (entry.apart || plan_.scenario().load.framing != LoadFraming::bundled) return;  // see is_reordered()
  uint64_t& highest = flow_of(entry).highest[entry.entry % kReflectors * 3 + arrival.at_switch];
  entry.overtaken = arrival.number < highest;
  highest = std::max(highest, arrival.number);
}

void Ledger::went_astray(Time now, Entry& entry, const Arrival& arrival) {
  const bool is_by_change = witness_.changes_lead_to(entry, arrival.exit);
  if (is_by_change && (entry.apart || witness_.overtaken(entry, std::min(now, entry.at + kPacketPatience)))) {
    entry.apart = true;
    return deliver(now, entry, arrival);
  }
  // It is too late to be anything but lost, and its route has changed while it was on its way.
  if (is_by_change && witness_.overtaken(entry, now))
    return recorder_.note(arrival.customer, now, [](Figures& figures) { ++figures.packets_late; });
  Suspect suspect{entry, arrival, witness_.detours_of(entry, arrival.exit)};
  if (judge(suspect, false)) return;
  if (suspects_.size() < kMaxDescribedSuspects) {
    suspect.evidence =
        fmt::format(", after {:.3f} s; {}", to_seconds(now - entry.at), witness_.describe_routes(entry));
  }
  if (suspect.detours.empty() || suspects_.size() >= kMaxSuspects) return convict(suspect);
  suspects_.push_back(std::move(suspect));
}

bool Ledger::has_lapsed(const Suspect& suspect) const {
  return std::ranges::any_of(suspect.detours, [&](const Detour& detour) {
    return std::ranges::all_of(detour.unless_lapsed,
                               [&](Exit exit) { return witness_.lapsed(suspect.packet, exit); });
  });
}

// False if it is to be asked again.
bool Ledger::judge(const Suspect& suspect, bool last_chance) {
  const SentPacket& packet = suspect.packet;
  if ((has_lapsed(suspect) && !witness_.is_lapse_in_doubt(packet)) ||
      (last_chance && witness_.overtaken(packet, packet.at) &&
       witness_.changes_lead_to(packet, suspect.arrival.exit))) {
    acquit(suspect);
    return true;
  }
  if (last_chance) has_lapsed(suspect) ? in_doubt_.push_back(suspect) : convict(suspect);
  return last_chance;
}

void Ledger::acquit(const Suspect& suspect) {
  recorder_.note(suspect.packet.customer, suspect.packet.at,
                 [](Figures& figures) { ++figures.packets_detoured; });
}

void Ledger::convict(const Suspect& suspect) {
  const SentPacket& packet = suspect.packet;
  const auto evidence = [&] {
    return fmt::format("{}, not at {}", describe(suspect.arrival), exit_name(plan_, packet.exit));
  };
  recorder_.incident(Kind::misdelivered, packet.customer, packet.at,
                     [&] { return evidence() + suspect.evidence; });
  if (suspect.detours.empty() || !suspect.detours.front().by_withdrawn_route) return;
  recorder_.incident(Kind::stale_accepted, packet.customer, packet.at,
                     [&] { return evidence() + ", by a route that had been withdrawn"; });
}

bool Ledger::close(Time now, size_t most) {
  const Duration overtaking = std::max(kOvertaking, plan_.scenario().lab.longest_hold);
  // The model keeps only a route's last withdrawal and return, so it must be asked before there can be more.
  for (unexamined_ = std::max(unexamined_, first_open_); unexamined_ < seen_.size(); ++unexamined_) {
    Entry& entry = open_[unexamined_ - first_open_];
    if (now < entry.at + overtaking) break;
    if (entry.arrived == kNever && witness_.overtaken(entry, entry.at + overtaking)) entry.apart = true;
  }
  while (!open_.empty() && (open_.front().arrived != kNever || now >= open_.front().at + kPacketPatience)) {
    if (most-- == 0) return false;
    prefetch_for_closing();
    close(open_.front());
    open_.pop_front();
    ++first_open_;
  }
  for (; !suspects_.empty(); suspects_.pop_front()) {
    const SentPacket& packet = suspects_.front().packet;
    if (!judge(suspects_.front(), now > packet.at + plan_.customer(packet.customer).slowest_notice())) break;
  }
  for (; !in_doubt_.empty(); in_doubt_.pop_front()) {
    const Suspect& suspect = in_doubt_.front();
    if (now != kNever && witness_.is_lapse_in_doubt(suspect.packet)) break;
    has_lapsed(suspect) ? acquit(suspect) : convict(suspect);
  }
  return true;
}

// With many customers, little of what a packet counts in is in the cache.
void Ledger::prefetch_for_closing() {
  constexpr size_t kAhead = 8;
  if (open_.size() <= kAhead) return;
  const Entry& later = open_[kAhead];
  recorder_.prefetch_figures(later.customer);
  prefetch_line(&flow_of(later));
  if (!flow_ends_.empty()) prefetch_object(flow_ends_[flow_hash(later) % kRememberedFlows]);
  const Entry& sooner = open_[kAhead / 2];
  recorder_.prefetch_delay(sooner.customer, sooner.arrived - sooner.at);
}

void Ledger::close(const Entry& entry) {
  const bool delivered = entry.arrived != kNever;
  const bool apart = entry.apart || recorder_.flooding(entry.customer, entry.at);
  recorder_.note_even_if_flooding(entry.customer, entry.at, [&](Figures& figures) {
    figures.load_offered += entry.kind == PacketKind::load;
    figures.load_delivered += entry.kind == PacketKind::load && delivered;
    figures.packets_apart += apart;
    figures.packets_apart_lost += apart && !delivered;
  });
  if (!apart) close_counted(entry);
}

// Plain VXLAN gives each flow its own source port, and so its own path and receive queue. All bundles between
// two switches take one way.
bool Ledger::is_reordered(const Entry& entry) {
  if (plan_.scenario().load.framing == LoadFraming::bundled) return entry.overtaken;
  const uint64_t flow = flow_hash(entry);
  flow_ends_.resize(kRememberedFlows);
  const FlowEnd earlier =
      std::exchange(flow_ends_[flow % kRememberedFlows], {flow, entry.arrived, entry.arrival_number});
  return earlier.flow == flow &&
         std::pair(entry.arrived, entry.arrival_number) < std::pair(earlier.arrived, earlier.arrival_number);
}

void Ledger::close_counted(const Entry& entry) {
  Flow& flow = flow_of(entry);
  const bool paused = entry.at - std::exchange(flow.last_sent, entry.at) > kSendingPause;
  flow.waiting_since = paused ? entry.at : std::min(flow.waiting_since, entry.at);
  const Time stalled_since = std::max(flow.waiting_since, flow.last_arrival);

  if (entry.arrived == kNever) {
    flow.lost_since = std::min(flow.lost_since, entry.at);
    recorder_.loss(entry.customer, entry.direction(), entry.at);
    recorder_.gap(entry.customer, entry.direction(), flow.lost_since, entry.at);
    recorder_.note_even_if_flooding(entry.customer, entry.at, [](Figures& figures) {
      ++figures.packets_sent;
      ++figures.packets_lost;
    });
    // A gap shows in the window in which it began, and in each that it lasts into.
    for (const Time at : {flow.lost_since, entry.at}) {
      recorder_.note_even_if_flooding(entry.customer, at, [&](Figures& figures) {
        raise(figures.worst_gap, entry.at - flow.lost_since);
        recorder_.stall(figures, stalled_since, entry.at);
      });
    }
    return;
  }
  const bool reordered = is_reordered(entry);
  recorder_.note_even_if_flooding(entry.customer, entry.at, [&](Figures& figures) {
    ++figures.packets_sent;
    figures.packets_reordered += reordered;
    figures.delay.add(entry.arrived - entry.at);
    recorder_.stall(figures, stalled_since, entry.arrived);
  });
  flow.lost_since = flow.waiting_since = kNever;
  flow.last_arrival = std::max(flow.last_arrival, entry.arrived);
}

}  // namespace perch::lab
