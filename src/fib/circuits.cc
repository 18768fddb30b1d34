#include "fib/circuits.h"

#include <absl/container/flat_hash_set.h>

#include "config/asbrs.h"
#include "config/remote_pes.h"
#include "fib/policer.h"
#include "fib/route_cache.h"
#include "fib/way_back.h"

namespace perch::fib {
namespace {

static_assert(kMaxAsbrs == config::kMostAsbrs);
static_assert(raw(Urpf::loose) == raw(config::Urpf::loose) && raw(Urpf::strict) == raw(config::Urpf::strict));

AclRule compile(const config::AclRule& from) {
  AclRule rule{.families = 0b11};
  const auto match = [&rule](const std::optional<Prefix>& prefix, Key& key, Key& mask) {
    if (!prefix) return;
    key = KeyPrefix::of(*prefix).key;
    mask = mask_of(prefix->length);
    rule.families &= 1U << raw(prefix->family());
  };
  match(from.source, rule.source, rule.source_mask);
  match(from.destination, rule.destination, rule.destination_mask);
  const config::PortRange source = from.source_port.value_or(config::PortRange{});
  const config::PortRange destination = from.destination_port.value_or(config::PortRange{});
  rule.first_source_port = source.first;
  rule.last_source_port = source.last;
  rule.first_destination_port = destination.first;
  rule.last_destination_port = destination.last;
  rule.protocol = from.protocol ? *from.protocol : AclRule::kAnyProtocol;
  rule.has_ports = from.source_port || from.destination_port;
  rule.permits = from.action == config::AclAction::permit;
  return rule;
}

config::Circuit as_circuit(const config::Core& core) {
  return {.vni = core.vni, .switches = core.switches, .framing = core.framing, .mtu = core.mtu};
}

// Returns whether it has anything to do. A bucket's debt is a time, which means nothing at another rate.
bool set_policer(Policer& policer, uint32_t kbps, const std::optional<config::Priority>& priority) {
  const auto set_rate = [](u64& rate, Bucket& bucket, uint64_t wanted) {
    if (rate == wanted) return;
    publish(rate, wanted);
    publish(bucket.paid_until, 0);
  };
  set_rate(policer.bytes_per_s, policer.all, bytes_per_s(kbps));
  set_rate(policer.priority_bytes_per_s, policer.priority, priority ? bytes_per_s(priority->rate_kbps) : 0);
  publish(policer.priority_dscps, priority ? priority->dscp_bits() : 0);
  return kbps != 0 || priority;
}

// The filter may be ahead of the tries. An address that both configs have is never missed.
void set_local_filter(VrfRecord& vrf, const config::Customer& customer) {
  std::array<uint64_t, kLocalFilterWords> words{};
  for (const config::Circuit& circuit : customer.circuits) {
    for (const Prefix& own : circuit.addresses) {
      const LocalMark mark = local_mark(KeyPrefix::of(own.address).key);
      words[mark.word] |= mark.bits;
    }
  }
  for (size_t i = 0; i < words.size(); ++i) publish(vrf.local_filter[i], words[i]);
}

}  // namespace

Circuits::Circuits(Fib& fib, CustomerId customer)
    : fib_(fib),
      account_(fib.arena_),
      vrf_(account_.add(VrfBlock{.vrf = {.shares = fib.add_traffic(), .customer = raw(customer)}})) {}

Circuits::~Circuits() {
  remove_circuits([](Vni) { return true; });
  free_removed();
  VrfRecord& vrf = account_.at<VrfRecord>(vrf_);
  for (Ref* root : {&vrf.local_addresses[0], &vrf.local_addresses[1], &vrf.configured_pes, &vrf.pe_subnets,
                    &vrf.public_prefixes[0], &vrf.public_prefixes[1]})
    TrieWriter(account_, *root).replace(0);
  for (const Ref acl : acls_) account_.retire_list<AclRule>(acl);
  fib_.arena_.wait_for_lanes();  // which charge the shares even without a table
  fib_.remove_traffic(vrf.shares);
  account_.retire(vrf_, sizeof(VrfBlock));
}

bool Circuits::configure(const config::Router& config) {
  const config::Customer& customer = config.customer;
  const config::Core& core = config.site.core;
  VrfRecord& vrf = account_.at<VrfRecord>(vrf_);
  const uint64_t mac = number_of(customer.identity.mac.value_or(MacAddress{}));
  absl::flat_hash_set<Vni> kept;
  for (const config::Circuit& circuit : customer.circuits) kept.insert(circuit.vni);
  remove_circuits(
      [&](Vni vni) { return vni == core_vni_ ? vni != core.vni || mac != vrf.mac : !kept.contains(vni); });

  core_vni_ = core.vni;
  core_subnet_ = core.subnet;
  gateways_ = core.gateways;
  reflectors_ = config.site.reflectors;  // not the borders, which no packet crosses
  asbrs_ = config::asbrs_of(config.site);
  admitted_asbrs_ = config::asbrs_that_may_send(config);
  publish(vrf.mac, mac);
  publish(vrf.core_address, customer.identity.address.value_or(Ipv4Address{}).value);
  publish(vrf.label, raw(customer.identity.label.value_or(config::Label{})));
  vrf.has_one_vpn = has_one_vpn(customer);
  publish(vrf.circuits, customer.circuits.size() + 1);
  // A bucket's debt is a time, which means nothing at another rate.
  if (vrf.data_pps != customer.limits.data_pps) publish(vrf.data.paid_until, 0);
  publish(vrf.data_pps, customer.limits.data_pps);

  set_local_filter(vrf, customer);

  removed_acls_ = std::exchange(acls_, {});
  Acls acls;
  const auto set = [&](const config::Circuit& circuit) { return set_circuit(circuit, acls); };
  return add_acls(customer, acls) && set_addresses(config) && set(as_circuit(core)) &&
         std::ranges::all_of(customer.circuits, set);
}

void Circuits::set_dark(std::vector<Vni> dark) {
  if (dark == dark_) return;
  dark_ = std::move(dark);
  for (const auto& [vni, entry] : entries_)
    publish(account_.at<CircuitRecord>(entry.record).is_dark, std::ranges::binary_search(dark_, vni));
}

bool Circuits::add_acls(const config::Customer& customer, Acls& acls) {
  for (const config::Circuit& circuit : customer.circuits)
    acls.insert({{circuit.acl_in, 0}, {circuit.acl_out, 0}});
  for (const config::Acl& acl : customer.acls) {
    if (acl.name.empty() || !acls.contains(acl.name)) continue;
    if (!fib_.has_room_to_add(sizeof(List) + acl.rules.size() * sizeof(AclRule))) return false;
    std::vector<AclRule> rules;
    std::ranges::transform(acl.rules, std::back_inserter(rules), compile);
    acls[acl.name] = acls_.emplace_back(account_.add_list(rules));
  }
  return true;
}

bool Circuits::set_prefixes(Ref& root, const std::vector<KeyPrefix>& prefixes) {
  Ref built = 0;
  const bool fits = std::ranges::all_of(prefixes, [&](const KeyPrefix& prefix) {
    if (!fib_.has_room_to_add(TrieWriter::kMaxChangeBytes)) return false;
    TrieWriter(account_, built).set(prefix, 1);
    return true;
  });
  TrieWriter(account_, fits ? root : built).replace(fits ? built : 0);
  return fits;
}

bool Circuits::set_addresses(const config::Router& config) {
  std::array<std::vector<KeyPrefix>, kFamilies.size()> local;
  for (const config::Circuit& circuit : config.customer.circuits) {
    for (const Prefix& own : circuit.addresses)
      local[raw(own.family())].push_back(KeyPrefix::of(own.address));
  }
  std::array<std::vector<KeyPrefix>, kFamilies.size()> open;
  for (const Prefix& own : config.customer.public_prefixes)
    open[raw(own.family())].push_back(KeyPrefix::of(own));
  std::vector<KeyPrefix> pes;
  for (const Ipv4Address reflector : reflectors_) pes.push_back(KeyPrefix::of(reflector));
  for (const Prefix& sources : config.customer.vpn.tunnel_sources) pes.push_back(KeyPrefix::of(sources));
  std::vector<KeyPrefix> subnets{KeyPrefix::of(config.site.core.subnet)};
  for (const Prefix& subnet : config.site.core.remote_subnets) subnets.push_back(KeyPrefix::of(subnet));
  if (config::may_have_pes_anywhere(config.site)) subnets.push_back(KeyPrefix::of(Prefix{}));
  VrfRecord& vrf = account_.at<VrfRecord>(vrf_);
  return set_prefixes(vrf.local_addresses[0], local[0]) && set_prefixes(vrf.local_addresses[1], local[1]) &&
         set_prefixes(vrf.configured_pes, pes) && set_prefixes(vrf.pe_subnets, subnets) &&
         set_prefixes(vrf.public_prefixes[0], open[0]) && set_prefixes(vrf.public_prefixes[1], open[1]);
}

bool Circuits::set_circuit(const config::Circuit& circuit, const Acls& acls) {
  if (!fib_.has_room_to_add(2 * TrieWriter::kMaxChangeBytes + size_t{fib_.arena_.lanes()} * kLaneStride))
    return false;
  Entry& entry = entries_[circuit.vni];
  if (entry.record == 0) {
    entry.traffic = fib_.add_traffic();
    entry.record = account_.add(CircuitRecord{.vni = raw(circuit.vni),
                                              .vrf = vrf_,
                                              .traffic = entry.traffic,
                                              .is_core = circuit.vni == core_vni_,
                                              .is_dark = std::ranges::binary_search(dark_, circuit.vni)});
  }
  CircuitRecord& record = account_.at<CircuitRecord>(entry.record);
  if (entry.switches != circuit.switches) {
    std::vector<KeyPrefix> switches;
    for (const Endpoint each : circuit.switches) switches.push_back(KeyPrefix::of(each.address));
    for (const Endpoint each : circuit.switches) {
      if (fib_.on_switch_) fib_.on_switch_(each);
    }
    if (switches.size() == 1) switches.clear();
    if (!set_prefixes(record.switches, switches)) return false;
    for (u32& usual : record.usual_switches)
      publish(usual, circuit.switches.empty() ? 0 : circuit.switches.front().address.value);
    entry.switches = circuit.switches;
  }
  const auto acl_named = [&acls](const std::string& name) { return name.empty() ? 0 : acls.at(name); };
  publish(record.acl_in, acl_named(circuit.acl_in));
  publish(record.acl_out, acl_named(circuit.acl_out));
  publish(record.is_policed_in, set_policer(record.policer_in, circuit.rate_kbps, circuit.priority));
  publish(record.is_policed_out, set_policer(record.policer_out, circuit.rate_out_kbps, circuit.priority));
  publish(record.mtu, circuit.mtu);
  publish(record.urpf, raw(circuit.urpf));
  publish(record.is_bundled, circuit.framing == config::Framing::bundled);
  set_index(entry.record, true);
  return true;
}

void Circuits::remove_circuits(absl::FunctionRef<bool(Vni)> is_gone) {
  absl::erase_if(entries_, [&](const auto& each) {
    if (!is_gone(each.first)) return false;
    set_index(each.second.record, false);
    removed_.push_back(each.second);
    return true;
  });
}

void Circuits::set_index(Ref ref, bool is_present) {
  constexpr uint32_t kMacBits = 48;
  const CircuitRecord& circuit = account_.at<CircuitRecord>(ref);
  Root& root = account_.at<Root>(0);
  TrieWriter index(fib_.shared_, circuit.is_core != 0 ? root.cores_by_mac : root.circuits_by_vni);
  const KeyPrefix key = circuit.is_core != 0 ? KeyPrefix{mac_key(account_.at<VrfRecord>(vrf_).mac), kMacBits}
                                             : KeyPrefix{vni_key(circuit.vni), kVniKeyBits};
  // The key may have passed to another customer meanwhile.
  if (is_present || index.get(key) == ref) index.set(key, is_present ? ref : 0);
  Ref& cached = account_.at<Ref>(
      cache_slot(root, circuit.is_core != 0 ? account_.at<VrfRecord>(vrf_).mac : cache_number(circuit.vni)));
  if (is_present || (cached & ~kHasNoEntries) == ref) publish(cached, is_present ? ref : 0);
}

void Circuits::free_removed() {
  used_lanes_ |= once(account_.at<VrfRecord>(vrf_).counting_lanes);
  for (Entry& entry : removed_) {
    CircuitRecord& circuit = account_.at<CircuitRecord>(entry.record);
    last_counts_.push_back(take_counts(Vni{circuit.vni}, entry, /*with_drops=*/true));
    fib_.remove_traffic(circuit.traffic);
    TrieWriter(account_, circuit.switches).replace(0);
    account_.retire(entry.record, sizeof(CircuitRecord));
  }
  removed_.clear();
  for (const Ref acl : removed_acls_) account_.retire_list<AclRule>(acl);
  removed_acls_.clear();
}

void Circuits::take_counts(absl::FunctionRef<void(const Counts&)> add) {
  const auto add_if_any = [&](const Counts& counts) {
    const Traffic& traffic = counts.traffic;
    if ((traffic.received_packets | traffic.received_bytes | traffic.sent_packets | traffic.sent_bytes) !=
            0 ||
        counts.drops != decltype(counts.drops){})
      add(counts);
  };
  std::ranges::for_each(last_counts_, add_if_any);
  last_counts_.clear();

  VrfRecord& vrf = account_.at<VrfRecord>(vrf_);
  if (once(vrf.counting_lanes) == 0 && once(vrf.has_dropped) == 0) return;
  used_lanes_ |= __atomic_exchange_n(&vrf.counting_lanes, 0, __ATOMIC_RELAXED);
  const bool has_dropped = __atomic_exchange_n(&vrf.has_dropped, 0, __ATOMIC_RELAXED) != 0;
  fib_.arena_.wait_for_lanes();  // for those that saw the flags still set, and have yet to count
  for (auto& [vni, entry] : entries_) add_if_any(take_counts(vni, entry, has_dropped));
  for (Entry& entry : removed_)  // by a config that did not fit
    add_if_any(take_counts(Vni{account_.at<CircuitRecord>(entry.record).vni}, entry, has_dropped));
}

Counts Circuits::take_counts(Vni vni, Entry& entry, bool with_drops) {
  static constexpr std::array kCounters{&Traffic::received_packets, &Traffic::received_bytes,
                                        &Traffic::sent_packets, &Traffic::sent_bytes};
  Traffic sum{};
  for (uint64_t bits = used_lanes_; bits != 0; bits &= bits - 1) {
    for (uint32_t lane = std::countr_zero(bits); lane < fib_.arena_.lanes(); lane += 64) {
      const Traffic& traffic = account_.at<Traffic>(entry.traffic + lane * kLaneStride);
      for (const auto counter : kCounters) sum.*counter += once(traffic.*counter);
    }
  }
  Counts counts{vni};
  for (const auto counter : kCounters) {
    counts.traffic.*counter = sum.*counter - entry.taken.*counter;
    fib_.totals_.traffic.*counter += counts.traffic.*counter;
  }
  entry.taken = sum;
  if (!with_drops) return counts;
  CircuitRecord& circuit = account_.at<CircuitRecord>(entry.record);
  for (size_t i = 0; i < kDropSlots; ++i) {
    if (once(circuit.drops[i]) != 0)
      counts.drops[i] = __atomic_exchange_n(&circuit.drops[i], 0, __ATOMIC_RELAXED);
    fib_.totals_.drops[i] += counts.drops[i];
  }
  return counts;
}

Ref Circuits::find(Vni vni) const {
  const auto found = entries_.find(vni);
  return found == entries_.end() ? 0 : found->second.record;
}

// A frame for a switch that the circuit does not have goes to all that it has, which only the I/O node can
// do.
uint64_t Circuits::way_to(Vni vni, Ipv4Address its_switch) const {
  const auto found = entries_.find(vni);
  if (found == entries_.end()) return 0;
  const std::vector<Endpoint>& switches = found->second.switches;
  const auto to =
      switches.size() == 1 ? switches.begin() : std::ranges::find(switches, its_switch, &Endpoint::address);
  if (to == switches.end()) return 0;
  const size_t mtu = std::min<size_t>(
      account_.at<CircuitRecord>(found->second.record).mtu,
      fib_.mtus_.toward(to->address, CustomerId{account_.at<VrfRecord>(vrf_).customer}) - tag_bytes_of(vni));
  return uint64_t{to->address.value} << 32 | uint64_t{to->port} << 16 | mtu;
}

std::vector<Vni> Circuits::with_several_switches() const {
  std::vector<Vni> vnis;
  for (const auto& [vni, entry] : entries_) {
    if (entry.switches.size() > 1) vnis.push_back(vni);
  }
  return vnis;
}

bool Circuits::is_on_core(Ipv4Address pe) const {
  if (gateways_.empty()) return core_subnet_.contains(IpAddress::from(pe));
  return std::ranges::count(gateways_, pe) != 0 || std::ranges::count(reflectors_, pe) != 0 || is_asbr(pe);
}

}  // namespace perch::fib
