#include "lab/traffic/traffic.h"

#include "lab/traffic/packet.h"

namespace perch::lab {
namespace {

constexpr Duration kClosingInterval = 1ms;
constexpr uint32_t kMaxBurst = 512;
constexpr uint32_t kSentTogether = 16;
constexpr int kProbeAttempts = 4;

// What the lab missed while it stood still is sent late, unless that would be a burst that overloads a gate
// by itself. This many packets are not.
constexpr uint32_t kHarmlessBurst = 4096;

// Two seconds of packets pile up behind one that is lost. To close them at once would make those that are
// sent next, and stamped already, look stalled.
constexpr size_t kMostClosed = 2 * kMaxBurst;

// Times are given from the packet's sending.
std::string describe_change(const RouteChange* change, Time sent) {
  if (change == nullptr) return "never changed";
  const auto at = [sent](Time time) { return fmt::format("at {:+.3f} s", to_seconds(time - sent)); };
  std::string text;
  if (change->went != kNever) text += fmt::format("withdrawn {}, ", at(change->went));
  if (change->came != kNever) text += fmt::format("back {}, ", at(change->came));
  if (!change->toggled) text += fmt::format("new attributes {}, ", at(change->sent));
  if (change->read_at != kNever) text += fmt::format("seen read {}, ", at(change->read_at));
  if (change->unread_by != 0) text += fmt::format("not seen read on {} of its sessions, ", change->unread_by);
  if (change->awaited != 0) return text + "still awaited";
  return text + fmt::format("{}, due {}", change->heard ? "heard" : "heard by no peer", at(change->settled));
}

// Routes from elsewhere are lost only if neither reflector can bring them.
void add_sessions_of(Exit exit, Detour& detour) {
  detour.unless_lapsed.push_back(exit);
  if (is_reflector(exit.peer)) detour.unless_lapsed.push_back({exit.customer, 1});
}

}  // namespace

Traffic::Traffic(const Plan& plan, uint32_t shard, const std::vector<Customer*>& customers,
                 const Switches& switches, Recorder& recorder)
    : plan_(plan),
      shard_(static_cast<uint16_t>(shard)),
      customers_(customers),
      switches_(switches),
      recorder_(recorder),
      ledger_(plan, *this, recorder),
      random_{mix(mix(plan.scenario().seed + 2) + shard)},
      pacer_(kHarmlessBurst) {}

void Traffic::set_load(Time now, double pps, Lottery customers) {
  lottery_ = std::move(customers);
  pps_ = lottery_.empty() ? 0 : pps;
  pacer_.set_rate(now, pps_ * ramped(now));
}

double Traffic::ramped(Time now) const {
  constexpr double kLeast = 0.001;  // a pacer at zero would not wake
  const Duration ramp = plan_.scenario().load.ramp;
  return ramp > 0s ? std::clamp(to_seconds(recorder_.since_zero(now)) / to_seconds(ramp), kLeast, 1.0) : 1;
}

void Traffic::probe(Customer& customer, bool on) {
  const auto probe = std::ranges::find(probes_, &customer, &Probe::customer);
  if (on && probe == probes_.end()) probes_.push_front({&customer});
  if (!on && probe != probes_.end()) probes_.erase(probe);
}

void Traffic::stop(Time now) {
  if (now > pacer_.next_deadline()) send_due(now, kHarmlessBurst);
  pacer_.set_rate(now, pps_ = 0);
  probes_.clear();
}

void Traffic::poll(Time now) {
  if (now < recorder_.zero()) return;
  if (now >= closed_at_ + kClosingInterval && ledger_.close(now, kMostClosed)) closed_at_ = now;
  send_probes(now);
  pacer_.set_rate(now, pps_ * ramped(now));
  send_due(now, kMaxBurst);
}

void Traffic::send_due(Time now, uint32_t most) {
  uint32_t due = pacer_.take(now, most, recorder_.lab().load_skipped);
  for (; due >= kSentTogether; due -= kSentTogether) send_group(now);
  for (; due > 0; --due) send_load(now, lottery_.draw(random_));
}

// Few of many customers are in the cache, so a group's are fetched side by side.
void Traffic::send_group(Time now) {
  std::array<Customer*, kSentTogether> group;
  for (Customer*& customer : group) (customer = &lottery_.draw(random_))->prefetch();
  for (const Customer* customer : group) prefetch_between(&customer->plan(), &customer->plan() + 1);
  for (const Customer* customer : group) prefetch_line(customer->plan().vpn.data());
  for (Customer* customer : group) send_load(now, *customer);
}

void Traffic::send_load(Time now, Customer& customer) {
  const bool went_up = random_.chance(0.5) && send(now, customer, Direction::up, PacketKind::load);
  if (!went_up && !send(now, customer, Direction::down, PacketKind::load)) ++recorder_.lab().load_skipped;
}

Time Traffic::next_deadline() const {
  if (!recorder_.started()) return kNever;
  Time deadline = pacer_.next_deadline();
  if (!probes_.empty()) {
    const Time last = probes_.front().last;
    deadline =
        std::min(deadline, last == kNever ? recorder_.zero() : last + plan_.scenario().lab.probe_interval);
  }
  return ledger_.in_flight() == 0 ? deadline : std::min(deadline, closed_at_ + 10 * kClosingInterval);
}

// Those that are nearly due go along, so that probes share bundles.
void Traffic::send_probes(Time now) {
  for (uint32_t sent = 0; sent < kMaxBurst && !probes_.empty(); ++sent) {
    const auto [customer, last] = probes_.front();
    if (last != kNever && now < last + plan_.scenario().lab.probe_interval - (sent == 0 ? 0us : kTick))
      return;
    probes_.pop_front();
    probes_.push_back({customer, now});
    if (!customer->in_service()) continue;
    send(now, *customer, Direction::up, PacketKind::probe);
    send(now, *customer, Direction::down, PacketKind::probe);
    if (last == kNever) continue;
    recorder_.note(customer->plan().index, now,
                   [&, last = last](Figures& f) { f.probe_interval.add(now - last); });
  }
}

bool Traffic::send(Time now, Customer& customer, Direction direction, PacketKind kind) {
  const bool is_probe = kind == PacketKind::probe;
  auto aim = take_aim(now, customer, direction, is_probe ? 0 : plan_.scenario().load.prefix_skew, random_);
  for (int attempt = 1; is_probe && aim && aim->changing && attempt < kProbeAttempts; ++attempt) {
    aim = take_aim(now, customer, direction, 0, random_);
  }
  if (!aim) return false;
  const Link learned = customer.link_of(aim->from);
  if (!learned.knows_gate()) return false;
  Link link(*switches_[SwitchId{customer.plan().name.site, switch_of(aim->from)}.index()], learned.hop());
  link.learn(learned.gate());
  const CustomerIndex index = customer.plan().index;
  const uint16_t size = is_probe ? kSmallestPacketBytes : draw_size();
  const uint64_t number =
      ledger_.sent({now, aim->destination, index, aim->exit, size, raw(switch_of(aim->from)), kind,
                    aim->changing, static_cast<uint16_t>(aim->from)});
  const Family family = aim->destination.family;
  write_packet(add_packet(link, customer.plan(), aim->from, family, size), source_address(aim->from, family),
               aim->destination, {shard_, number, index});
  return true;
}

void Traffic::pass_on(Time now, Customer& customer, PeerIndex reflector, const wire::IpPacket& packet) {
  if (!recorder_.started() || !customer.in_service()) return;
  const CustomerIndex index = customer.plan().index;
  const ShortPrefix destination = shorten(packet.destination);
  const Lookup lookup = customer.routes().look_up(now, destination);
  if (!lookup.origin || !customer.routes().is_own(*lookup.origin)) {  // the far site has yet to hear that
    return recorder_.note_even_if_flooding(index, now, [](Figures& figures) {
      ++figures.packets_apart;
      ++figures.packets_apart_lost;
    });
  }
  const auto size = static_cast<uint16_t>(packet.bytes.size());
  const uint64_t number = ledger_.sent({now,
                                        destination,
                                        index,
                                        {index, lookup.origin->peer},
                                        size,
                                        raw(switch_of(reflector)),
                                        PacketKind::crossing,
                                        lookup.changing,
                                        static_cast<uint16_t>(mix(shorten(packet.source).bits + reflector))});
  write_packet(add_packet(customer.link_of(reflector), customer.plan(), reflector, destination.family, size),
               packet.source, destination, {shard_, number, index});
}

// IMIX is seven small, four middling and one full packet in twelve.
uint16_t Traffic::draw_size() {
  if (const auto size = plan_.scenario().load.size_bytes) {
    return std::max(kSmallestPacketBytes, static_cast<uint16_t>(*size));
  }
  const uint64_t twelfth = random_.below(12);
  return twelfth < 7 ? kSmallestPacketBytes : twelfth < 11 ? 576 : 1500;
}

bool Traffic::on_packet(Time now, Exit exit, SwitchRole at, const wire::IpPacket& packet,
                        bool addressed_rightly) {
  const auto read = read_packet(packet);
  if (!read) return false;
  const Stamp& stamp = read->stamp;
  if (stamp.customer >= customers_.size())
    return true;  // damaged past telling whose it is; it counts as lost
  const Arrival arrival{.exit = exit,
                        .at_switch = raw(at),
                        .intact = read->intact && addressed_rightly,
                        .number = stamp.number,
                        .customer = stamp.customer,
                        .destination = shorten(packet.destination),
                        .size = static_cast<uint16_t>(packet.bytes.size())};
  if (stamp.shard == shard_) {
    ledger_.arrived(now, arrival);
  } else if (const auto lane = std::ranges::find(lanes_, stamp.shard, &Traffic::shard_);
             lane != lanes_.end()) {
    (*lane)->ledger_.arrived(now, arrival);
  } else if (stamp.shard == Stamp::kUnnumbered && customers_[stamp.customer] != nullptr) {
    ledger_.check_isolation(now, arrival);
  } else {
    ledger_.misdelivered(now, arrival);
  }
  return true;
}

bool Traffic::overtaken(const SentPacket& packet, Time until) const {
  Customer& customer = *customers_[packet.customer];
  const Routes& routes = customer.routes();
  return !customer.present() || routes.arriving() || routes.overtaken(packet.at, until, packet.destination);
}

bool Traffic::changes_lead_to(const SentPacket& packet, Exit taken) const {
  Customer& customer = *customers_[packet.customer];
  const Routes& routes = customer.routes();
  bool leads_there = !customer.present() || routes.arriving();
  routes.table().covering(packet.destination, [&](RouteIndex route) {
    const AttributeSet set = routes.table().set_of(route);
    if (!routes.table().import_policy().accepts(set.tag)) return false;
    const bool is_in_doubt = routes.is_in_doubt_since(route, packet.at);
    if (!is_in_doubt && routes.state_of(route).withdrawn) return false;
    leads_there |= exit_of(customer.plan(), set.origin) == taken;
    // One from the backbone may take the longest match among the customer's own routes instead.
    return !is_in_doubt && !(packet.direction() == Direction::down && set.origin.is_backbone());
  });
  return leads_there;
}

std::vector<Detour> Traffic::detours_of(const SentPacket& packet, Exit taken) const {
  Customer& customer = *customers_[packet.customer];
  const Routes& routes = customer.routes();
  std::vector<Detour> detours;
  Detour so_far;  // the longer prefixes that it must have missed
  routes.table().covering(packet.destination, [&](RouteIndex route) {
    const AttributeSet set = routes.table().set_of(route);
    if (!routes.table().import_policy().accepts(set.tag)) return false;
    const Exit exit = exit_of(customer.plan(), set.origin);
    const RouteChange* change = routes.last_change(route);
    const bool withdrawn = change != nullptr && change->withdrawn;
    const bool in_doubt =
        change != nullptr && change->toggled && (change->sent >= packet.at || change->under_way(packet.at));
    if (exit == taken && withdrawn && !in_doubt && is_reflector(exit.peer) && change->unread_by != 0 &&
        !change->heard) {
      // One reflector's copy keeps the route, if its session was lost with the withdrawal unread (RFC 4724).
      for (PeerIndex reflector = 0; reflector < kReflectors; ++reflector) {
        detours.push_back({so_far.unless_lapsed, true});
        detours.back().unless_lapsed.push_back({exit.customer, reflector});
      }
    } else if (exit == taken) {
      Detour& detour = detours.emplace_back(Detour{so_far.unless_lapsed, withdrawn});
      if (withdrawn && !in_doubt) add_sessions_of(exit, detour);
      if (detour.unless_lapsed.empty()) add_sessions_of(packet.exit, detour);
      // What a peer has heard may have been the withdrawal that came of the lost session, and not this one.
      if (withdrawn && in_doubt && change->heard && change->unread_by != 0)
        add_sessions_of(exit, detours.emplace_back(Detour{so_far.unless_lapsed, true}));
    }
    if (!withdrawn && !in_doubt) add_sessions_of(exit, so_far);
    return false;
  });
  return detours;
}

bool Traffic::lapsed(const SentPacket& packet, Exit exit) const {
  return customers_[packet.customer]->lapsed(exit.peer, packet.at);
}

bool Traffic::is_lapse_in_doubt(const SentPacket& packet) const {
  return customers_[packet.customer]->is_lapse_in_doubt(packet.at);
}

std::string Traffic::describe_routes(const SentPacket& packet) const {
  Customer& customer = *customers_[packet.customer];
  const Routes& routes = customer.routes();
  std::string text = "routes, timed from its sending:";
  routes.table().covering(packet.destination, [&](RouteIndex route) {
    const AttributeSet set = routes.table().set_of(route);
    if (!routes.table().import_policy().accepts(set.tag)) return false;
    const Exit exit = exit_of(customer.plan(), set.origin);
    const bool has_lapsed =
        lapsed(packet, exit) && (!is_reflector(exit.peer) || lapsed(packet, {exit.customer, 1}));
    text += fmt::format(" {} via {} ({}{})", routes.table().prefix_of(route).widen(),
                        is_reflector(exit.peer) ? "the backbone" : peer_name(exit.peer),
                        describe_change(routes.last_change(route), packet.at),
                        has_lapsed ? "; session lost" : "");
    return false;
  });
  return text;
}

}  // namespace perch::lab
