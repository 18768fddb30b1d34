#pragma once

// ARP and IPv6 neighbour discovery, over one table.
//
// Forwarding must not wait for either, and cannot tell us which entries it uses. So whoever the config names
// (BGP neighbours, static next hops, DHCP servers, reflectors, gateways, ASBRs) is asked for from the start,
// and every entry is asked again and again: first directly, then by broadcast in case it has moved. A
// configured neighbour or a next hop that does not answer keeps its last known MAC, and is reported dead; any
// other is forgotten.

#include <absl/functional/function_ref.h>

#include "base/prefetch.h"
#include "base/random.h"
#include "base/time.h"
#include "fib/update.h"
#include "forwarding/interfaces.h"
#include "routing/fib_log.h"
#include "routing/route.h"
#include "wire/arp.h"
#include "wire/nd.h"

namespace perch::forwarding {

struct Neighbour {
  IpAddress address;
  MacAddress mac;
  bool resolved = false;
  bool configured = false;
  bool is_next_hop = false;  // of a static route or, if it is not configured, of a BGP route
  uint8_t unanswered = 0;    // requests since it was last heard
  uint8_t missed = 0;        // broadcast requests since then that went out while we heard others
  Ipv4Address via;           // the switch that it was heard on
  Time ask_at{};

  [[nodiscard]] bool is_silent() const;       // it has missed enough requests to be thought gone
  [[nodiscard]] bool is_dead() const;         // and that is not because we are cut off ourselves
  [[nodiscard]] bool is_past_asking() const;  // it never answered, and the last request has gone out
  [[nodiscard]] bool is_unproven_next_hop()
      const;  // of a static route; it has yet to answer or be found dead
};

class Neighbours {
 public:
  // Learned entries, on one circuit; configured ones come on top. See has_room_on().
  static constexpr size_t kMaxLearned = 4096;
  static constexpr size_t kAlwaysLearned = 16;
  static constexpr size_t kMaxAskedPerPoll = 128;

  Neighbours(const Interfaces& interfaces, uint64_t seed);

  // Where to note the entries whose MAC, switch or silence changes.
  void set_fib_log(routing::FibLog* log) { fib_log_ = log; }

  // `interfaces` must outlive the next call.
  void configure(Time now, const Interfaces& interfaces);

  // Each returns the address of a neighbour that was unresolved until now.
  std::optional<IpAddress> on_arp(Time now, const Interface& in, Ipv4Address via, const wire::Arp& arp,
                                  wire::FrameSink& out);
  std::optional<IpAddress> on_nd(Time now, const Interface& in, const wire::Hop& back,
                                 const wire::IpHeader& packet, const wire::NdMessage& message,
                                 wire::FrameSink& out);

  // A frame has come from that MAC by that switch. As a bridge does, we answer by the way that it came, for
  // every address of the MAC. The first is quick if the entry of `address` shows that nothing has moved.
  void follow(const Interface& in, const IpAddress& address, const MacAddress& mac, Ipv4Address via);
  void follow(const Interface& in, const MacAddress& mac, Ipv4Address via);
  [[nodiscard]] bool has_moved(const Interface& in, const MacAddress& mac, Ipv4Address via) const;

  // One broadcast request, which no entry counts.
  void ask_everywhere(const Interface& on, const IpAddress& address, wire::FrameSink& out) const {
    ask(on, Neighbour{address}, out);
  }

  // Starts to ask for an address, if there is room for it. One that is past asking gets one more request.
  void resolve(Time now, const Interface& on, const IpAddress& address);

  // Adds what a predecessor had resolved or found dead, unless there is an entry already, and asks for it
  // within seconds.
  void inherit(Time now, const Interface& on, const fib::Neighbour& last);

  // Takes a neighbour for silent until it answers, and asks for it at once.
  void doubt(Time now, const Interface& on, const IpAddress& address);

  // The gateways that forward nothing, whether or not they answer.
  void set_blocked_gateways(std::vector<Ipv4Address> gateways);
  [[nodiscard]] bool is_blocked_gateway(const Neighbour& on_core) const {
    return std::ranges::count(blocked_gateways_, on_core.address.v4()) != 0;
  }
  [[nodiscard]] bool is_working_gateway(const Neighbour& on_core) const {
    return on_core.resolved && !on_core.is_silent() && !is_blocked_gateway(on_core);
  }

  // The ASBRs with which the borders have no session, whether or not they answer.
  void set_lost_asbrs(std::vector<Ipv4Address> asbrs);
  [[nodiscard]] bool is_lost_asbr(const Neighbour& on_core) const {
    return std::ranges::count(lost_asbrs_, on_core.address.v4()) != 0;
  }

  // BFD says that the neighbour is gone. Asks for it once, and takes it for dead if only others answer.
  void verify_after_bfd_failure(Time now, const Interface& on, const IpAddress& address);

  // BFD shows that packets pass both ways, so the neighbour is alive though it may ignore our requests.
  void confirm(Time now, const Interface& on, const IpAddress& address);

  // Some frame has arrived, on any circuit, so the sandbox is not cut off.
  void note_frame(Time now) { last_frame_at_ = now; }

  // All that are dead on the customer's circuits, by adjacency, if that has changed since the last call.
  std::optional<std::vector<routing::DeadNextHop>> take_dead_next_hops();

  // Asks for every neighbour again, as the table may be old, and announces our addresses.
  void restart(Time now);

  // Sends gratuitous ARP and unsolicited advertisements on every circuit, several times.
  void announce(Time now);
  // The same, and has each switch show whether it has followed.
  void announce_new_gate(Time now);
  void draw_answers(Time now, const Interface& on, std::optional<Ipv4Address> only_via = {});

  using IsBgpNextHop = absl::FunctionRef<bool(const routing::Adjacency&)>;
  void poll(Time now, wire::FrameSink& out, IsBgpNextHop is_bgp_next_hop);
  [[nodiscard]] Time next_deadline() const { return std::min(ask_at_, announce_at_); }
  [[nodiscard]] Time next_urgent_deadline() const;  // without the routine requests

  [[nodiscard]] const Neighbour* find(const Interface& on, const IpAddress& address) const {
    const std::vector<Neighbour>& table = tables_[on.index];
    const auto found = std::ranges::lower_bound(table, address, AddressOrder{}, &Neighbour::address);
    return found == table.end() || AddressOrder{}(address, found->address) ? nullptr : &*found;
  }

  // The two steps of fetching what find() reads, by the index of the interface.
  void prefetch_table(size_t interface) const { prefetch_object(tables_[interface]); }
  void prefetch_entries(size_t interface) const {
    const std::vector<Neighbour>& table = tables_[interface];
    if (table.empty()) return;
    prefetch_object(table.front());
    prefetch_line(&table[table.size() / 2].via);
  }

  // Nothing unless it is resolved.
  [[nodiscard]] std::optional<wire::Hop> hop_to(const Interface& on, const IpAddress& address) const {
    const Neighbour* neighbour = find(on, address);
    std::optional<wire::Hop> hop;
    if (neighbour == nullptr || !neighbour->resolved) return hop;
    hop.emplace().port = {on.vni, neighbour->via};
    hop->from = interfaces_->mac();
    hop->to = neighbour->mac;
    return hop;
  }

  [[nodiscard]] std::span<const Neighbour> on(const Interface& interface) const {
    return tables_[interface.index];
  }
  // Rises whenever a packet that waits for a neighbour may have to wait no longer. Not part of the state.
  [[nodiscard]] uint64_t version() const { return version_; }

  // Rises whenever a neighbour's MAC or switch may have changed. Not part of the state either.
  [[nodiscard]] uint64_t changes() const { return changes_; }

  [[nodiscard]] size_t learned() const { return learned_; }
  [[nodiscard]] size_t size() const { return learned_ + configured_; }

  template <class Archive>
  void fields(Archive& a) {
    a(tables_, learned_on_, learned_, configured_, ask_at_, announce_at_, announcements_, changed_, random_,
      last_frame_at_, liveness_changed_);
    a.advisory(blocked_gateways_, lost_asbrs_);
    a.require(tables_.size() == interfaces_->all().size() && learned_on_.size() == tables_.size());
  }

 private:
  Neighbour* find_mutable(const Interface& on, const IpAddress& address);
  Neighbour& add(const Interface& on, const IpAddress& address);
  Neighbour* find_or_learn(const Interface& on, const IpAddress& address);
  [[nodiscard]] bool has_room_on(const Interface& on) const;
  [[nodiscard]] bool can_be_neighbour(const Interface& on, const IpAddress& address) const;
  void add_configured(Time now, const Interface& on, std::span<IpAddress> addresses, bool are_next_hops);
  void review(Time now, const Interface& interface);
  void schedule(Neighbour& neighbour, Time at);
  std::optional<IpAddress> heard(Time now, const Interface& on, Neighbour* neighbour, const MacAddress& mac,
                                 Ipv4Address via, bool is_answer, wire::FrameSink& out);
  void ask_for_addresses_of(Time now, const Interface& on, MacAddress old_mac);
  void ask(const Interface& on, const Neighbour& neighbour, wire::FrameSink& out) const;
  void ask_those_due(Time now, wire::FrameSink& out, IsBgpNextHop is_bgp_next_hop);
  void forget_unanswering(Time now, const Interface& on, IsBgpNextHop is_bgp_next_hop);
  void mark_alive(Time now, const Interface& on, Neighbour& neighbour);
  void count_request(Time now, const Interface& on, Neighbour& neighbour);
  void set_unanswered(const Interface& on, Neighbour& neighbour, uint8_t requests);
  void log_change(const Interface& on, const Neighbour& neighbour);
  void set_marked(std::vector<Ipv4Address>& marked, std::vector<Ipv4Address> on_core);
  [[nodiscard]] Duration refresh_interval(const Interface& on, const Neighbour& neighbour) const;
  void announce_changes(Time now, const Interfaces& after);
  void announce_slice(Time now, wire::FrameSink& out);
  void announce_on(const Interface& interface, const IpAddress& address, wire::FrameSink& out) const;

  const Interfaces* interfaces_;
  std::vector<std::vector<Neighbour>> tables_;  // for each interface, in AddressOrder
  std::vector<uint32_t> learned_on_;            // for each interface
  size_t learned_ = 0;                          // their sum
  size_t configured_ = 0;
  Time ask_at_ = kNever;  // no later than any neighbour's
  Time announce_at_ = kNever;
  uint8_t announcements_ = 0;  // slices of them, that have been sent
  std::vector<Vni> changed_;   // in order; if there are any, only these circuits are being announced
  Random random_;
  Time last_frame_at_{};
  bool liveness_changed_ = false;  // since take_dead_next_hops()
  std::vector<Ipv4Address> blocked_gateways_;
  std::vector<Ipv4Address> lost_asbrs_;
  uint64_t version_ = 0;
  uint64_t changes_ = 0;
  routing::FibLog* fib_log_ = nullptr;
};

}  // namespace perch::forwarding
