#include "io/handover/evpn_routes.h"

#include <spdlog/spdlog.h>

#include "base/tagged_archive.h"
#include "evpn/vtep.h"
#include "io/underlay/path_probe.h"
#include "wire/nd.h"

namespace perch::io {
namespace {

// A new customer may have a deleted one's MAC address, with a lower sequence. A leaf that gets the withdrawal
// and the new route together can keep the old VTEP for good (journal/evpn.md). Meanwhile the frames are
// flooded.
constexpr Duration kNewMacDelay = 2s;

// With no host left, a gate runs no term and still forwards by its table.
bool wants_frames(Time now, const Customer& customer) {
  return customer.gate.state() != ownership::GateFsm::State::idle || customer.gate.is_awaiting_term() ||
         customer.has_table_in_force(now);
}

// A term that keeps the gate keeps the sequence, so a move between hosts tells the fabric nothing.
uint32_t sequence_of(Time now, const Customer& customer) {
  const uint32_t term = raw(ownership::term_of(customer.gate.epoch()));
  const MacSequence& sequence = customer.mac_sequence;
  if (now < customer.announces_from) return 0;
  if (term == 0) return wants_frames(now, customer) ? sequence.value : 0;
  const bool reaches_floor = sequence.value < sequence.floor && sequence.floor <= term;
  return customer.gate.is_new_gate() || sequence.value == 0 || reaches_floor ? term : sequence.value;
}

// No sequence beats a static route.
std::optional<uint32_t> highest_movable(const std::vector<evpn::Rival>& rivals) {
  std::optional<uint32_t> highest;
  for (const evpn::Rival& rival : rivals) {
    if (rival.sequence != evpn::kStaticSequence) highest = std::max(highest.value_or(0), rival.sequence);
  }
  return highest;
}

// The VLANs of one VNI may use the same addresses, and a leaf has one table for them all. So a tagged
// circuit's addresses are left out, and its ARP requests are flooded.
void add_circuit(evpn::Station& station, const Circuit& circuit, MacAddress mac) {
  std::vector<IpAddress>& addresses = station.vnis[vni_of(circuit.vni)];
  if (vlan_of(circuit.vni) != 0) return;
  addresses.assign(circuit.addresses.begin(), circuit.addresses.end());
  if (std::ranges::count(addresses, Family::ipv6, &IpAddress::family) != 0)
    addresses.push_back(wire::link_local_of(mac));
}

evpn::Station station_of(const Customer& customer, const config::Evpn& config) {
  evpn::Station station;
  if (customer.mac_sequence.value != 0) station.sequence = customer.mac_sequence.value;
  const auto add = [&](const Circuit& circuit) {
    if (std::ranges::any_of(circuit.switches, [&](Endpoint each) { return config.has_leaf(each.address); }))
      add_circuit(station, circuit, customer.attachment.mac());
  };
  add(customer.attachment.core());
  std::ranges::for_each(customer.attachment.circuits(), add);
  return station;
}

std::string last_error_of(const bgp::Session& session) {
  return session.last_error() == nullptr ? "" : to_string(*session.last_error());
}

}  // namespace

EvpnRoutes::EvpnRoutes(const node::Settings& settings, runtime::Network& network)
    : node_(settings.self.node),
      vtep_(std::make_unique<evpn::Vtep>(network, settings.self.endpoint.address, settings.rack,
                                         raw(settings.self.incarnation))) {}

EvpnRoutes::~EvpnRoutes() = default;

bool EvpnRoutes::set_switches(Time now, const proto::Switches& switches) {
  const std::optional<config::Evpn> before = std::move(config_);
  config_ = switches.evpn().empty() ? std::nullopt : load_tagged<config::Evpn>(bytes_of(switches.evpn()));
  vtep_->configure(now, config_.value_or(config::Evpn{}));
  announce_probes(switches);
  if (config_ == before) return false;
  has_news_ = config_.has_value();
  for (auto& [id, told] : told_) told.is_stale = true;
  return true;
}

// A leaf would otherwise flood the replies to every I/O node, or drop them. This way the probes also show
// whether this node's routes have reached the leaf.
void EvpnRoutes::announce_probes(const proto::Switches& switches) {
  std::map<MacAddress, evpn::Station> stations;
  for (const MacAddress& mac : std::exchange(probe_macs_, {})) stations[mac] = {};
  for (const proto::Switch& each : switches.switches()) {
    const Ipv4Address leaf{each.address()};
    if (!config_ || !config_->has_leaf(leaf)) continue;
    evpn::Station station{.sequence = 0};
    for (const proto::Switch::Router& router : each.routers()) station.vnis[vni_of(Vni{router.vni()})] = {};
    for (uint8_t number = 0; number <= kLongerProbeAddress; ++number)
      stations[probe_macs_.emplace_back(numbered_probe_mac(probe_mac(node_, leaf), number))] = station;
  }
  for (auto& [mac, station] : stations) vtep_->set_station(mac, std::move(station));
}

void EvpnRoutes::on_order(Time now, Customer& customer, const proto::Assign& order) {
  customer.mac_sequence.floor = std::max(customer.mac_sequence.floor, order.mac_sequence_floor());
  moved_at_.erase(customer.id);
  for (const uint32_t age : order.mac_moves_ms_ago()) moved_at_[customer.id].push_back(now - age * 1ms);
}

Time EvpnRoutes::follow(Time now, Customer& customer) {
  const MacAddress mac = customer.attachment.mac();
  // A new customer may have been given the address of a deleted one that is still here.
  const auto holder = customer_of_.find(mac);
  const bool is_displaced = holder != customer_of_.end() && holder->second > customer.id;
  if (!config_ || customer.state == Customer::State::dropped || is_displaced) {
    customer.mac_sequence = {};
    customer.rival_vtep = {};
    customer.awaits_fabric = false;
    moved_at_.erase(customer.id);
    forget(customer.id);
    return kNever;
  }
  if (!told_.contains(customer.id) && customer.gate.latest_term() == ownership::kFirstEpoch)
    customer.announces_from = now + kNewMacDelay;
  MacSequence& sequence = customer.mac_sequence;
  if (now >= sequence.outbids_at) outbid(now, customer);
  if (const uint32_t value = sequence_of(now, customer); value != sequence.value) {
    tell_vtep(now, customer, *config_);  // which must know the VNIs to look in
    const bool has_outbid = now < sequence.rests_until && sequence.value != 0;
    sequence.value = value;
    if (Epoch{value} > ownership::kFirstEpoch) moved_at_[customer.id].push_back(now);
    if (const uint32_t highest = vtep_->highest_sequence_of(mac);
        value != 0 && highest >= value && !has_outbid)
      sequence.floor = std::max(sequence.floor, highest + 1);
  }
  tell_vtep(now, customer, *config_);
  return now < customer.announces_from ? customer.announces_from : sequence.outbids_at;
}

void EvpnRoutes::tell_vtep(Time now, Customer& customer, const config::Evpn& config) {
  const MacAddress mac = customer.attachment.mac();
  const Told told{mac, customer.attachment.revision(), customer.mac_sequence.value, customer.is_gate()};
  if (told_[customer.id] == told) return;
  if (told_[customer.id].mac != mac) forget(customer.id);
  told_[customer.id] = told;
  customer_of_[mac] = customer.id;
  const evpn::Station station = station_of(customer, config);
  vtep_->set_station(mac, station);
  judge_rivals(now, customer, station.vnis.size());
}

// The rival may be the gate that has replaced this one, which then never starts a term that is high enough.
void EvpnRoutes::outbid(Time now, Customer& customer) const {
  MacSequence& sequence = customer.mac_sequence;
  sequence.outbids_at = kNever;
  const auto highest = highest_movable(vtep_->rivals_of(customer.attachment.mac()));
  if (!highest) return;
  sequence.floor = *highest + 1;
  sequence.rests_until = now + MacSequence::kOutbidGap;
  spdlog::warn("event=evpn_mac_taken_back customer={} above={}", raw(customer.id), *highest);
}

void EvpnRoutes::forget(CustomerId id) {
  const auto told = told_.extract(id);
  const auto holder = told ? customer_of_.find(told.mapped().mac) : customer_of_.end();
  if (holder == customer_of_.end() || holder->second != id) return;
  vtep_->set_station(holder->first, {});
  customer_of_.erase(holder);
}

// To a gate, a rival is a fault. To one that has left, it is the sign that the fabric has heard the next.
void EvpnRoutes::judge_rivals(Time now, Customer& customer, size_t vnis) const {
  const std::vector<evpn::Rival> rivals = vtep_->rivals_of(customer.attachment.mac());
  std::set<uint32_t> lost_vnis;
  for (const evpn::Rival& rival : rivals) lost_vnis.insert(rival.vni);
  customer.rival_vtep = customer.is_gate() && !rivals.empty() ? rivals.front().vtep : Ipv4Address{};
  MacSequence& sequence = customer.mac_sequence;
  if (!customer.is_gate() || !highest_movable(rivals)) {
    sequence.outbids_at = kNever;
  } else if (sequence.outbids_at == kNever) {
    sequence.outbids_at = std::max(now + MacSequence::kOutbidAfter, sequence.rests_until);
  }
  const bool awaits_fabric = sequence.value != 0 && !customer.is_gate() && lost_vnis.size() < vnis;
  // The leaves have yet to install what we have just heard, so the wait for quiet begins again.
  if (customer.awaits_fabric && !awaits_fabric) customer.drop_at = {};
  customer.awaits_fabric = awaits_fabric;
}

bool EvpnRoutes::on_bytes(Time now, runtime::StreamId stream, Bytes bytes) {
  return vtep_->on_bytes(now, stream, bytes);
}

void EvpnRoutes::on_closed(Time now, runtime::StreamId stream) { vtep_->on_closed(now, stream); }

std::vector<CustomerId> EvpnRoutes::take_contested() {
  std::vector<CustomerId> customers;
  for (const MacAddress& mac : vtep_->take_contested()) {
    const auto holder = customer_of_.find(mac);
    if (holder == customer_of_.end()) continue;
    told_.at(holder->second).is_stale = true;
    customers.push_back(holder->second);
  }
  return customers;
}

std::vector<evpn::Sighting> EvpnRoutes::take_sightings() { return vtep_->take_sightings(); }

Time EvpnRoutes::poll(Time now) {
  const Time next = vtep_->poll(now);
  std::erase_if(established_, [this](Ipv4Address peer) { return !vtep_->peers().contains(peer); });
  for (const auto& [address, peer] : vtep_->peers()) {
    const bool is_established = peer.session().established() != nullptr;
    if (is_established == established_.contains(address)) continue;
    has_news_ = true;
    if (is_established) {
      established_.insert(address);
      spdlog::info("event=evpn_session_up peer={}", address);
    } else {
      established_.erase(address);
      spdlog::warn("event=evpn_session_down peer={} cause={:?}", address, last_error_of(peer.session()));
    }
  }
  return next;
}

void EvpnRoutes::report(Time now, proto::Report& report, bool all) {
  if (!config_ || !(all || has_news_)) return;
  has_news_ = false;
  for (const auto& [id, times] : report.complete() ? moved_at_ : decltype(moved_at_){}) {
    proto::Vtep::MacMoves& entry = *report.mutable_vtep()->add_mac_moves();
    entry.set_customer(raw(id));
    for (const Time at : times)
      entry.add_ms_ago(static_cast<uint32_t>(std::min<Duration>(now - at, 1h) / 1ms));
  }
  report.mutable_vtep()->set_routes(static_cast<uint32_t>(vtep_->count_routes()));
  for (const auto& [address, peer] : vtep_->peers()) {
    proto::Vtep::Session& entry = *report.mutable_vtep()->add_sessions();
    entry.set_peer(address.value);
    entry.set_is_established(peer.session().established() != nullptr);
    entry.set_state(std::string(name_of(peer.session().state(now))));
    entry.set_last_error(last_error_of(peer.session()));
  }
}

void EvpnRoutes::measure(Metrics& metrics) const {
  const size_t up = std::ranges::count_if(
      vtep_->peers(), [](const auto& entry) { return entry.second.session().established() != nullptr; });
  constexpr Metrics::Family kSessions{"evpn_sessions", "This node's sessions to the EVPN fabric, by state."};
  metrics.add(kSessions, up, "state", "up");
  metrics.add(kSessions, vtep_->peers().size() - up, "state", "down");
  metrics.add({"evpn_routes", "Routes that this node announces to the EVPN fabric."}, vtep_->count_routes());
}

}  // namespace perch::io
