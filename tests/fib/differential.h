#pragma once

// Gives the same frames to a sandbox's full path and to the table that it has published, while its routes,
// neighbours and config change, and compares what becomes of each.

#include <map>

#include <fmt/ranges.h>

#include "config/asbrs.h"
#include "fib/rewrite.h"
#include "fib/table.h"
#include "forwarding/forwarder.h"
#include "forwarding/publisher.h"
#include "io/datapath/outer_header.h"
#include "random_packets.h"

namespace perch::fib {

class Differential final : forwarding::LinkListener, wire::FrameSink {
 public:
  explicit Differential(Bytes input, Fib* shared = nullptr)
      : any_(input), fib_(shared != nullptr ? *shared : own_fib_) {
    log_.enable(true);
    table_.set_fib_log(&log_);
    links_.set_fib_log(&log_);
    links_.restart(now_);
    table_.configure(config_.customer);
    for (size_t i = 0; i < peers_.size(); ++i) {
      peers_[i] = table_.add_peer(IpAddress::from({0x0b000001 + static_cast<uint32_t>(i)}),
                                  i < kRouters ? routing::Protocol::ebgp : routing::Protocol::ibgp,
                                  {routing::Policy::accept_all()});
    }
    routing::ImportRules from_asbrs{routing::Policy::accept_all()};
    for (const Ipv4Address asbr : kAsbrs) from_asbrs.asbrs.push_back({asbr, {kTarget}});
    border_ = table_.add_peer(IpAddress::from({0x64400004}), routing::Protocol::ibgp, from_asbrs);
    const Grantor owner = fib_.add_grantor();
    fib_.renew(owner, kNever);
    vrf_->set_lease({{{{owner, owner}}}});
    vrf_->set_usable(true);
    vrf_->allow_kernel(true);
  }

  // Returns the first difference, if there is one.
  std::string run() {
    while (any_.are_left()) {
      while (any_.one_in(3)) change_something();
      publish_changes();
      const test::Sent frame = choose_frame(any_);
      if (any_.one_in(40)) use_up_punts(wire::tags_in(frame.frame()).circuit);
      const std::string difference = compare(frame, any_.one_in(8) ? any_.byte() : 0);
      if (!difference.empty())
        return fmt::format("{}, for VNI {}: {:02x}", difference, raw(frame.port.vni),
                           fmt::join(frame.bytes, ""));
    }
    vrf_.reset();
    settle();  // which checks that the tables' memory has all been given back
    return "";
  }

  std::map<std::string, size_t> outcomes;                                      // at the gate
  std::function<void(const test::Sent& frame, uint8_t outer_class)> on_frame;  // for tests/offload

 private:
  static constexpr size_t kRouters = 3;
  static constexpr std::array kSides{"circuit", "tunnel", "ASBR"};

  void on_segment(Vni /*circuit*/, const wire::IpPacket& /*packet*/) override {}
  void on_resolved(Vni /*circuit*/, const IpAddress& /*neighbour*/) override {}
  void on_bfd(const routing::Adjacency& /*neighbour*/, bool /*up*/, bool /*by_packet*/) override {}
  MutableBytes add_frame(wire::Port port, size_t size) override { return sent_.add_frame(port, size); }
  [[nodiscard]] size_t path_mtu(Ipv4Address its_switch) const override { return mtus_.toward(its_switch); }
  void add_verdict(Vni circuit, wire::Verdict verdict) override {
    verdict_ = verdict;
    counted_on_ = circuit;
  }

  void change_something() {
    const size_t kind = any_.below(32);
    if (kind < 17) return change_route();
    if (kind < 28) return hear_neighbour();
    if (kind == 28) return pass(any_.among<Duration>({1ms, 1s, 40s, 130s}));
    if (kind == 29 && any_.one_in(2)) return publisher_.reset();
    if (kind == 29)
      return links_.set_lost_asbrs({kAsbrs.begin() + any_.below(kAsbrs.size() + 1), kAsbrs.end()});
    if (kind == 30) {
      mtus_.set(kOtherSwitch, any_.among({1450, 9000}));
      return fib_.set_switch_mtus(mtus_);
    }
    config_ = choose_config(any_);
    table_.configure(config_.customer);
    links_.configure(now_, std::make_shared<config::Packed>(config_));
    forwarder_.configure();
    PERCH_CHECK(vrf_->configure(config_));
  }

  void change_route() {
    const Prefix prefix = prefixes_.empty() || any_.one_in(3)
                              ? prefixes_.emplace_back(any_.prefix(any_.family()))
                              : prefixes_[any_.below(prefixes_.size())];
    const size_t peer = any_.below(peers_.size());
    table_.set_time(now_);
    if (any_.one_in(6)) return announce_by_asbrs(prefix);
    if (any_.one_in(4)) {
      table_.withdraw(peers_[peer], {}, {&prefix, 1});
      return;
    }
    routing::Via via;
    routing::Attributes attributes{.local_pref = any_.among<uint32_t>({100, 100, 200})};
    if (peer < kRouters) {
      via.next_hop = {routing::NextHop::Kind::neighbour, Choices::on_circuit(prefix.family(), peer, 2),
                      kCircuitKeys[peer]};
    } else {
      via.next_hop = {routing::NextHop::Kind::backbone, IpAddress::from(any_.pe()), kCore,
                      config::Label{200U + any_.byte()}, any_.one_in(3)};
      if (any_.one_in(2)) attributes.add(kTarget);
    }
    table_.announce(peers_[peer], via, attributes, {&prefix, 1});
    if (!via.next_hop.is_internet) return;
    if (const Prefix everything{{prefix.family()}}; any_.one_in(3))
      table_.announce(peers_[peer], via, attributes, {&everything, 1});
    table_.set_leaving(via.next_hop.address.v4(), {any_.one_in(2), any_.one_in(2)});
  }

  // Of equal cost, or one as the other's backup.
  void announce_by_asbrs(const Prefix& prefix) {
    for (const Ipv4Address asbr : kAsbrs) {
      const routing::Via via{.rd = config::rd_by_way_of(asbr, {}),
                             .next_hop = {routing::NextHop::Kind::backbone, IpAddress::from(asbr), kCore,
                                          config::Label{200U + any_.byte()}}};
      routing::Attributes attributes{.local_pref = any_.among<uint32_t>({100, 200})};
      attributes.add(kTarget);
      table_.announce(border_, via, attributes, {&prefix, 1});
    }
  }

  void hear_neighbour() {
    const bool is_on_core = any_.one_in(3);
    const uint32_t circuit = any_.below(Choices::kCircuits);
    const Family family = is_on_core ? Family::ipv4 : any_.family();
    const IpAddress address =
        is_on_core ? IpAddress::from(any_.pe()) : Choices::on_circuit(family, circuit, any_.among({2, 2, 3}));
    const IpAddress own = is_on_core ? IpAddress::from(*config_.customer.identity.address)
                                     : Choices::on_circuit(family, circuit, 1);
    const wire::Hop hop{{is_on_core ? kCore : kCircuitKeys[circuit], any_.its_switch()},
                        test::mac(0xa0 + any_.below(4)),
                        test::mac(1)};
    if (!is_admitted(hop.port)) return;
    links_.resolve(now_, hop.port.vni, address);
    test::Capture frames;
    if (family == Family::ipv6)
      wire::add_nd_frame(
          frames, hop, address, own,
          {wire::NdType::advertisement, wire::kNdSolicited | wire::kNdOverride, address, hop.from});
    const test::Sent answer = family == Family::ipv6
                                  ? frames.take().front()
                                  : test::arp(hop, wire::ArpOperation::reply, address, own);
    links_.on_frame(now_, answer.frame(), frames, *this);
  }

  // Nobody answers meanwhile, so neighbours fall silent or are forgotten.
  void pass(Duration time) {
    const Time end = now_ + time;
    test::Capture ignored;
    while (links_.next_deadline() <= end)
      links_.poll(now_ = std::max(now_, links_.next_deadline()), ignored, *this);
    now_ = end;
  }

  void settle() {
    while (fib_.poll()) {
    }
  }

  void publish_changes() {
    while (table_.has_work()) table_.work();
    const forwarding::FibSource source{table_, links_, log_, now_};
    const bool starts_again = !publisher_ || publisher_->has_gap(source);
    if (starts_again) {
      publisher_.emplace(source);
      if (any_.one_in(2)) {
        vrf_->begin_table();
      } else {
        vrf_->begin_overlay();
      }
    }
    while (publisher_->has_updates(source)) PERCH_CHECK(vrf_->apply(now_, publisher_->take(source, 300)));
    vrf_->commit_table();
    vrf_->sweep();
    settle();
  }

  // As in a flood, when the gate drops by itself what it would otherwise have the sandbox answer.
  void use_up_punts(Vni vni) {
    const Ref ref = vrf_->find_circuit(vni);
    if (ref == 0) return;
    const PuntBucket empty{{(now_ + 2s).time_since_epoch().count()}};
    CircuitRecord& circuit = fib_.memory().at<CircuitRecord>(ref);
    VrfRecord& vrf = fib_.memory().at<VrfRecord>(circuit.vrf);
    circuit.punts = {empty, empty, empty};
    vrf.punts = {empty, empty};
    std::ranges::fill(vrf.resolutions, empty);
  }

  // The I/O node checks this before it gives a frame to a sandbox.
  [[nodiscard]] bool is_admitted(wire::Port port) const {
    const forwarding::Interface* in = links_.interfaces()->find(port.vni);
    return in != nullptr && in->has_switch(port.via);
  }

  [[nodiscard]] bool has_sender_moved(const test::Sent& frame) const {
    const forwarding::Interface& in = *links_.interfaces()->find(frame.port.vni);
    bool is_known = false;
    for (const forwarding::Neighbour& each : links_.neighbours().on(in)) {
      if (!each.resolved || each.mac != frame.ethernet().source) continue;
      if (each.via == frame.port.via) return false;
      is_known = true;
    }
    return is_known && in.has_several_switches;
  }

  // As does the I/O node. False if it drops the frame.
  static bool take_outer_mark(uint8_t outer_class, Buffer& frame) {
    const auto ethernet = wire::parse_ethernet(frame);
    const auto packet = ethernet ? wire::parse_ip_or_labelled(*ethernet) : std::nullopt;
    if (!packet) return true;
    const auto marked = wire::decapsulated_class(outer_class, packet->traffic_class);
    if (marked && marked != packet->traffic_class)
      wire::set_traffic_class(MutableBytes(frame).subspan(packet->bytes.data() - frame.data()), *marked);
    return marked.has_value();
  }

  // The gate polices an unusual packet without knowing whether an ACL denies it, or which way it takes. And
  // it charges what it punts toward a circuit without knowing whether the sandbox finds it too big.
  [[nodiscard]] bool may_have_paid_differently(const Packet& packet) const {
    if (packet.verdict == Verdict::send) return false;
    if (packet.is_unusual != 0 && verdict_ == wire::Verdict{raw(Drop::acl_in)}) return true;
    const Ref exit = packet.hop.ref() != 0 ? fib_.memory().at<Adjacency>(packet.hop.ref()).circuit : 0;
    if (exit == 0 || (packet.is_unusual == 0 && fib_.memory().at<CircuitRecord>(exit).is_policed_out == 0))
      return false;
    return (packet.is_unusual != 0 || verdict_ == wire::Verdict{raw(Drop::too_big)}) &&
           (packet.verdict == Verdict::punt || packet.drop == Drop::policer_out);
  }

  static test::Sent without_tags(const test::Sent& tagged) {
    Buffer copy;
    wire::Frame frame = tagged.frame();
    wire::remove_tags(frame, copy);
    return {frame.port, copy_of(frame.bytes)};
  }

  // The kernel reads a frame with its tags, and user space takes them off first.
  std::string compare(const test::Sent& tagged, uint8_t outer_class) {
    if (on_frame) on_frame(tagged, outer_class);
    const test::Sent frame = without_tags(tagged);
    const bool is_as_in_kernel = any_.one_in(2);
    const test::Sent& given = is_as_in_kernel ? tagged : frame;
    const UserFrame received{given.bytes};
    Packet packet{.now = now_.time_since_epoch().count(),
                  .vni = raw(given.port.vni),
                  .via = given.port.via.value,
                  .frame_bytes = static_cast<u32>(given.bytes.size()),
                  .outer_class = outer_class};
    if (is_as_in_kernel) {
      decide(fib_.memory(), received, packet);
    } else {
      decide_batch(fib_.memory(), {&received, 1}, {&packet, 1});
    }

    if (packet.tag_bytes != 0 && frame.port.vni == kCore)
      return packet.verdict == Verdict::punt ? "" : "a priority tag on the core is for user space";

    if (packet.has_sender_moved != 0)
      fib_.memory().at<CircuitRecord>(packet.in).moves = {};  // so all are told
    test::Sent marked = frame;
    verdict_.reset();
    counted_on_ = frame.port.vni;
    // A labelled frame may deserve a drop for its sender or label as well.
    if (!take_outer_mark(outer_class, marked.bytes))
      return packet.verdict == Verdict::send ? "the gate forwarded what cannot carry its mark" : "";
    if (is_admitted(frame.port)) std::ignore = forwarder_.on_frame(now_, marked.frame(), *this);
    if (!forwarder_.waiting().empty()) verdict_ = wire::Verdict{raw(Drop::unresolved)};
    forwarder_.forget_waiting();
    const std::vector<test::Sent> sent = sent_.take();
    const bool is_forwarded = verdict_ == wire::Verdict::forwarded && sent.size() == 1;
    const std::string sandbox = fmt::format("the sandbox sent {} frames with verdict {}", sent.size(),
                                            verdict_ ? raw(*verdict_) : -1);

    if (may_have_paid_differently(packet)) {
      now_ += 4s;  // which fills every bucket
      return "";
    }
    if (packet.verdict == Verdict::punt) {
      ++outcomes["punt"];
      return is_forwarded && packet.is_unusual == 0 && is_admitted(sent[0].port)
                 ? "the gate punted, but " + sandbox
                 : "";
    }
    if (packet.verdict == Verdict::send && (packet.has_sender_moved != 0) != has_sender_moved(frame))
      return "the two differ on whether the sender has moved";
    if (packet.verdict == Verdict::drop) {
      const std::string reason(kDropNames[raw(packet.drop) - kFirstDrop]);
      ++outcomes[reason];
      const u64 circuit =
          packet.drop == Drop::policer_out ? fib_.memory().at<Adjacency>(packet.hop.ref()).vni : packet.vni;
      const bool is_alike = raw(counted_on_) == circuit && verdict_ == wire::Verdict{raw(packet.drop)} &&
                            reason == to_string(forwarding::Drop{raw(packet.drop)});
      return is_alike ? "" : fmt::format("the gate dropped for {}, but {}", reason, sandbox);
    }
    if (const auto hops = to_next_hops(fib_.memory(), packet.hops);
        hops.back().is_backup && hops.back().address.v4().value == packet.pe)
      ++outcomes["to a backup"];
    ++outcomes[fmt::format("IPv{} from {} to {}", packet.is_ipv6 != 0 ? 6 : 4,
                           kSides.at(packet.is_from_backbone + packet.is_from_asbr),
                           kSides.at(packet.is_to_backbone + packet.is_to_asbr))];
    return is_forwarded ? compare_sent(received, packet, sent[0]) : "the gate forwarded, but " + sandbox;
  }

  [[nodiscard]] std::string compare_sent(UserFrame received, const Packet& packet,
                                         const test::Sent& expected) const {
    Buffer bytes(sent_frame_bytes(packet));
    write_sent_frame(received, packet, bytes);
    if (bytes != expected.bytes)
      return fmt::format("the gate sent {:02x}, and the sandbox {:02x}", fmt::join(bytes, ""),
                         fmt::join(expected.bytes, ""));
    const wire::Port port{Vni{packet.out_vni}, {packet.switch_address}};
    if (port.vni != expected.port.vni ||
        (is_admitted(expected.port) ? port != expected.port : !is_admitted(port)))
      return "the circuits or switches differ";
    if (outer_traffic_class(packet) != io::outer_traffic_class(bytes)) return "the outer classes differ";
    const auto hash = packet.is_fragment != 0 ? std::nullopt : std::optional(outer_flow_hash(packet));
    return hash == io::outer_flow_hash(port.vni, bytes) ? "" : "the source ports differ";
  }

  Choices any_;
  Time now_{1h};
  config::Router config_ = choose_config(any_);
  routing::FibLog log_;
  routing::Table table_;
  std::array<routing::PeerId, 2 * kRouters> peers_{};
  routing::PeerId border_{};
  std::vector<Prefix> prefixes_;
  forwarding::Links links_{std::make_shared<config::Packed>(config_), 1};
  forwarding::Forwarder forwarder_{links_, table_};
  wire::SwitchMtus mtus_;
  test::Capture sent_;
  std::optional<wire::Verdict> verdict_;
  CircuitKey counted_on_{};

  std::optional<forwarding::Publisher> publisher_;
  Fib own_fib_;
  Fib& fib_;
  std::unique_ptr<Vrf> vrf_ = Vrf::create(fib_, config_);
};

}  // namespace perch::fib
