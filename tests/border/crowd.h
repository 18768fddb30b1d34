#pragma once

// One border, and any number of scripted peers that are joined straight to it, in virtual time.

#include <deque>

#include "base/tagged_archive.h"
#include "bgp/recovery.h"
#include "bgp/update_writer.h"
#include "border/border.h"
#include "paths.h"

namespace perch::border {

class Crowd : bgp::SegmentSink, tcp::SegmentSink {
 public:
  static constexpr Ipv4Address kReflector{0x64400003};
  static constexpr Ipv4Address kOtherSite{0x64400004};
  static constexpr bgp::AfiSafiSet kVpnFamilies{bgp::AfiSafi::vpnv4, bgp::AfiSafi::vpnv6};

  class Router final : public bgp::SessionListener {
   public:
    explicit Router(bgp::SessionSettings settings) : session(std::move(settings)) {}

    [[nodiscard]] bgp::Open offer() const override {
      const bgp::SessionSettings& own = session.settings();
      bgp::Open open{own.local_asn, own.hold_s, own.router_id, own.families, true, true};
      if (has_graceful_restart) bgp::offer_restart(open, 110s, has_restarted, true);
      return open;
    }
    void on_established(const bgp::Channel& /*channel*/) override {
      announced = withdrawn = 0;
      announced_by_end_of_rib.reset();
    }
    void on_down(const bgp::Channel& /*channel*/, bool /*graceful*/) override {}
    void on_route_refresh(bgp::AfiSafi kind) override { refreshes += kind == bgp::AfiSafi::vpnv4 ? 1 : 0; }
    std::optional<bgp::Notification> on_update(bgp::Channel& channel, Bytes body) override {
      bgp::Update update;
      PERCH_CHECK(!decode_update(body, {channel.families(), true, true}, update));
      PERCH_CHECK(update.damage != bgp::Damage::treat_as_withdraw);
      prefixes += update.prefixes();
      (update.announced[1].nlri.empty() ? withdrawn : announced) += update.prefixes();
      if (update.end_of_rib == bgp::AfiSafi::vpnv4) announced_by_end_of_rib = announced;
      const bgp::MembershipChanges changes = bgp::read_memberships(attributes_of(body)).value();
      std::ranges::copy(changes.announced, std::back_inserter(memberships));
      return std::nullopt;
    }

    bgp::Session session;
    size_t prefixes = 0;
    size_t refreshes = 0;
    size_t announced = 0;  // these three, in the latest session
    size_t withdrawn = 0;
    std::optional<size_t> announced_by_end_of_rib;
    std::vector<Membership> memberships;
    bool has_graceful_restart = true;
    bool has_restarted = false;
    bool is_cut_off = false;
    bool reads = true;
    size_t reads_up_to = SIZE_MAX;  // of `prefixes`
  };

  explicit Crowd(config::BorderId id = config::BorderId::a, uint32_t memory_mb = 1024,
                 uint32_t recovery_updates_per_s = config::Site().recovery_updates_per_s)
      : config_(config_of(id, memory_mb, recovery_updates_per_s)),
        border_(std::make_unique<Border>(config_, 1)) {
    border_->restart(now_, std::nullopt);
  }

  static Ipv4Address client(uint32_t number) { return {0x64408000 + number}; }

  // It connects in the next round. All but the reflector always have RT constraint.
  Router& add(Ipv4Address address, bool has_rt_constraint = false) {
    const bool is_client = address != kReflector;
    const bgp::AfiSafiSet constraint =
        is_client || has_rt_constraint ? bgp::AfiSafiSet{bgp::AfiSafi::rt_constraint} : bgp::AfiSafiSet{};
    bgp::SessionSettings settings{
        .local = IpAddress::from(address),
        .remote = IpAddress::from(*config_->outline().customer.identity.address),
        .mss = 8960,
        .hold_s = 9,
        .local_asn = 64500,
        .remote_asn = 64500,
        .router_id = address,
        .buffer_kb = 128,
        .families = kVpnFamilies | constraint,
        .passive = !is_client,
        .md5_password = routing::Shared(std::string(is_client && address != kOtherSite ? "site" : ""))};
    Router& router = routers_.try_emplace(address, std::move(settings)).first->second;
    router.session.start(now_);
    return router;
  }

  Router& at(Ipv4Address address) { return routers_.at(address); }

  void send(Ipv4Address from, Bytes messages) {
    if (bgp::Channel* channel = at(from).session.established()) channel->write(now_, messages);
  }

  void import(Ipv4Address by, Target target) {
    Buffer messages;
    bgp::encode_membership(messages, 64500, target, by);
    bgp::encode_end_of_rib(messages, bgp::AfiSafi::rt_constraint);
    send(by, messages);
  }

  void announce(Ipv4Address from, uint64_t rd, const PathShape& shape, uint32_t first, uint32_t count = 1) {
    std::vector<Prefix> prefixes(count);
    for (Prefix& prefix : prefixes) prefix = {IpAddress::from(Ipv4Address{first++ << 8}), 24};
    Buffer messages;
    bgp::UpdateWriter(messages, bgp::AfiSafi::vpnv4, IpAddress::from(from),
                      {config::RouteDistinguisher{rd}, config::Label{16}})
        .announce(path_of(shape).attributes, routing::packed(prefixes));
    send(from, messages);
  }

  void end_table(Ipv4Address from) {
    Buffer messages;
    bgp::encode_ends_of_rib(messages, kVpnFamilies);
    send(from, messages);
  }

  // Within each step of time, all that can be done is.
  void run_for(Duration duration, Duration step = 100ms) {
    for (const Time end = now_ + duration; now_ < end; now_ += step) {
      while (run_round()) continue;
    }
  }

  // As on a host that is short of CPU.
  void run_one_slice() {
    slices_left_ = 1;
    run_for(1ns, 1ns);
    slices_left_ = SIZE_MAX;
  }

  // Replaces the border by a copy. Returns the bytes that had to be written in one step.
  size_t move() {
    Buffer state;
    Attachments pages;
    TaggedSaver saver(state);
    saver.collect_attachments(pages);
    saver(*border_);
    for (SharedBytes& page : pages) page = {std::make_shared<Buffer>(copy_of(page.bytes()))};  // as if sent
    border_ = std::make_unique<Border>(config_, 2);
    TaggedLoader loader(state, &pages);
    loader(*border_);
    PERCH_CHECK(loader.ok());
    return state.size();
  }

  // As after the loss of both its hosts.
  void replace(Duration outage, const bgp::ToldPeers& told) {
    border_ = std::make_unique<Border>(config_, 3);
    border_->restart(now_, outage, told);
  }

  [[nodiscard]] const Border& border() const { return *border_; }
  [[nodiscard]] Border& border() { return *border_; }
  [[nodiscard]] Time now() const { return now_; }
  [[nodiscard]] size_t segments_sent() const { return segments_sent_; }

 private:
  struct Segment {
    IpAddress from;
    IpAddress to;
    Buffer bytes;
  };

  static std::shared_ptr<const config::Packed> config_of(config::BorderId id, uint32_t memory_mb,
                                                         uint32_t recovery_updates_per_s) {
    config::Site site{.asn = 64500,
                      .core = {.vni = Vni{1}, .subnet = Prefix::parse("100.64.0.0/16").value()}};
    site.recovery_updates_per_s = recovery_updates_per_s;
    site.borders = {.addresses = {{0x64400001}, {0x64400002}},
                    .peers = {{.address = kReflector, .vpns = config::Vpns::all},
                              {.address = kOtherSite, .role = config::PeerRole::site}},
                    .memory_mb = memory_mb,
                    .client_password = "site"};
    return std::make_shared<const config::Packed>(
        config::Router{CustomerId{1}, Revision{1}, site, config::border_sandbox(*site.borders, id)});
  }

  bool run_round() {
    for (auto& [address, router] : routers_) {
      const bgp::SessionContext context{now_, router, random_, address.value % 2000 * 1ms};
      while (router.reads && router.prefixes < router.reads_up_to && router.session.read(context)) continue;
      if (router.session.next_deadline() <= now_) router.session.poll(context, *this);
    }
    const bool is_busy = !in_flight_.empty();
    for (; !in_flight_.empty(); in_flight_.pop_front()) deliver(in_flight_.front());
    for (; slices_left_ > 0 && border_->has_work(true); --slices_left_) border_->work(now_, *this);
    while (border_->next_deadline() <= now_) border_->poll(now_, *this);
    return is_busy || !in_flight_.empty();
  }

  void deliver(const Segment& segment) {
    for (const IpAddress& end : {segment.from, segment.to}) {
      if (routers_.contains(end.v4()) && at(end.v4()).is_cut_off) return;
    }
    if (segment.to.v4() == config_->outline().customer.identity.address)
      return border_->on_segment(now_, {Vni{1}, segment.to, segment.from}, segment.bytes);
    const auto found = routers_.find(segment.to.v4());
    if (found == routers_.end()) return;
    Router& router = found->second;
    router.session.on_segment({now_, router, random_},
                              tcp::decode(segment.from, segment.to, segment.bytes).value());
  }

  MutableBytes add_segment(const bgp::Envelope& envelope, size_t size) override {
    ++segments_sent_;
    return in_flight_.emplace_back(Segment{envelope.local, envelope.remote, Buffer(size)}).bytes;
  }
  MutableBytes add_segment(const tcp::Tuple& tuple, size_t size) override {
    return in_flight_.emplace_back(Segment{tuple.local, tuple.remote, Buffer(size)}).bytes;
  }

  std::shared_ptr<const config::Packed> config_;
  std::unique_ptr<Border> border_;
  std::map<Ipv4Address, Router> routers_;
  std::deque<Segment> in_flight_;
  Time now_{1h};
  Random random_;
  size_t segments_sent_ = 0;
  size_t slices_left_ = SIZE_MAX;
};

}  // namespace perch::border
