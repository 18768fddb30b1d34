#include "rig.h"

#include <jemalloc/jemalloc.h>

#include "base/archive.h"
#include "configs.h"

namespace perch::cost_fuzz {
namespace {

using bgp::AfiSafi;
using bgp::testing::FakeRouter;
using bgp::testing::Packet;

constexpr Duration kSliceBound = 5ms;
constexpr StepKind kFrames{"frames", kSliceBound};
constexpr StepKind kPoll{"poll", kSliceBound};
constexpr StepKind kWork{"work", kSliceBound};
constexpr StepKind kReplay{"replay", kSliceBound};
constexpr StepKind kQuery{"query", kSliceBound};
constexpr StepKind kSendChunk{"send chunk", kSliceBound};
constexpr StepKind kDismantle{"dismantle", kSliceBound};

// These take a whole config, or the state of every session, in one step.
constexpr Duration kConfigBound = 10ms;
constexpr StepKind kConfigure{"configure", kConfigBound};
constexpr StepKind kReplayConfig{"replay config", kConfigBound};
constexpr StepKind kTakeOver{"take over", kConfigBound};
constexpr StepKind kReceiveChunk{"receive chunk", kConfigBound};

constexpr size_t kFramesInARound = 64;
constexpr size_t kChunkBytes = 16 << 10;
constexpr size_t kMostChunkBytes = 4 << 20;
constexpr MacAddress kRoutersMac = test::mac(2);

uint64_t bytes_freed_by_this_thread() {
  uint64_t bytes = 0;
  size_t size = sizeof bytes;
  PERCH_CHECK(mallctl("thread.deallocated", &bytes, &size, nullptr, 0) == 0);
  return bytes;
}

bgp::Open open_of(config::Asn asn, const IpAddress& address, bgp::AfiSafiSet families) {
  return {
      .asn = asn,
      .hold_s = 90,
      .router_id = address.v4(),
      .families = families,
      .four_byte_as = asn % 8 != 3,  // a path of two-byte numbers can be twice as long
      .route_refresh = true,
      .graceful_restart = bgp::GracefulRestart{.restart_s = 2, .families = families, .forwarding = families},
      .long_lived = bgp::LongLivedRestart{.families = families, .forwarding = families, .stale_s = 60}};
}

wire::Hop toward_sandbox(Vni circuit) {
  return {{circuit, test::ip("198.51.100.1").v4()}, kRoutersMac, test::mac(1)};
}

}  // namespace

Rig::Rig(config::Router initial, Stopwatch& watch) : config(std::move(initial)), watch_(watch) {
  add_routers();
  watch_.time(kConfigure, [&] {
    owner_ = std::make_unique<sandbox::Sandbox>(now_, config, 1);
    owner_->restart(now_, std::nullopt, out());
  });
  ship_journal(kTakeOver);
}

void Rig::add_routers() {
  const config::Customer& customer = config.customer;
  for (size_t n = 0; const config::Neighbour& neighbour : customer.neighbours) {
    const size_t circuit = n++ % customer.circuits.size();
    FakeRouter& router =
        routers.emplace_back(bgp::Envelope{customer.circuits[circuit].vni,
                                           address_on(circuit, 1, Family::ipv4), neighbour.address},
                             open_of(neighbour.asn, neighbour.address, {AfiSafi::ipv4, AfiSafi::ipv6}));
    router.next_hops = {neighbour.address, address_on(circuit, static_cast<uint32_t>(1 + n), Family::ipv6)};
    router.md5_password = neighbour.md5_password;
    router.remembers = false;
    router_at_[neighbour.address] = routers.size() - 1;
  }
  for (const Ipv4Address reflector : config.site.reflectors) add_backbone_router(reflector, false);
  if (!config.site.borders) return;
  for (const config::BorderPeer& peer : config.site.borders->peers)
    add_backbone_router(peer.address, peer.role == config::PeerRole::site);
}

FakeRouter& Rig::add_backbone_router(Ipv4Address address, bool has_rt_constraint) {
  const IpAddress remote = IpAddress::from(address);
  const bgp::AfiSafiSet constraint =
      has_rt_constraint ? bgp::AfiSafiSet{AfiSafi::rt_constraint} : bgp::AfiSafiSet{};
  router_at_[remote] = routers.size();
  FakeRouter& router = routers.emplace_back(
      bgp::Envelope{config.site.core.vni, IpAddress::from(*config.customer.identity.address), remote},
      open_of(kSiteAsn, remote, bgp::AfiSafiSet{AfiSafi::vpnv4, AfiSafi::vpnv6} | constraint));
  router.next_hops = {test::ip("100.65.0.9"), test::ip("100.65.0.9")};
  router.tag = {config::RouteDistinguisher{99}, config::Label{2099}};
  router.remembers = false;
  return router;
}

void Rig::configure() {
  config.revision = Revision{raw(config.revision) + 1};
  const Buffer order = save(config);
  watch_.time(kConfigure, [&] { owner_->configure(now_, *load<config::Router>(order), out()); });
  ship_journal(kReplayConfig);
}

void Rig::run(size_t rounds) {
  for (size_t idle = 0; rounds > 0 && idle < 3; --rounds) idle = run_round() ? 0 : idle + 1;
}

void Rig::wait(Duration duration) {
  for (const Time end = now_ + duration; now_ < end; now_ += 200ms) run(4);
}

// Returns whether anything happened.
bool Rig::run_round() {
  now_ += 200us;
  bool busy = !inbox_.empty() || copy_;
  watch_.time(kFrames, [&] {
    for (size_t n = 0; n < kFramesInARound && !inbox_.empty(); ++n, inbox_.pop_front())
      owner_->on_frame(now_, inbox_.front().frame(), out());
  });
  if (owner_->next_deadline() <= now_) watch_.time(kPoll, [&] { owner_->poll(now_, out()); });
  ship_journal(kReplay);
  if (owner_->has_work(true)) {
    busy = true;
    watch_.time(kWork, [&] { owner_->work(now_, ~0U, out()); });
    ship_journal(kReplay);
  }
  if (copy_) copy_chunk();
  check_memory_limit();

  for (const test::Sent& frame : sent_.take()) deliver(frame);
  if (inbox_.size() > 16 * kFramesInARound) return true;  // the routers wait for their ACKs
  std::vector<Packet> packets;
  // A border has too many routers to poll them all in each round.
  const std::set<size_t> addressed = std::exchange(addressed_, {});
  for (size_t index = 0; index < routers.size(); ++index) {
    if (!config.site.borders || addressed.contains(index) || !busy || index % 64 == rounds_ % 64)
      routers[index].poll(now_, packets);
  }
  ++rounds_;
  for (const Packet& packet : packets) send_to_sandbox(packet);
  poll_collector();
  return busy || !inbox_.empty();
}

void Rig::deliver(const test::Sent& frame) {
  const wire::EthernetFrame ethernet = frame.ethernet();
  const auto packet = wire::parse_ip(ethernet);
  if (!packet) {
    const auto arp = wire::parse_arp(ethernet.payload);
    if (!arp || arp->operation != wire::ArpOperation::request || arp->sender == arp->target) return;
    inbox_.push_back(test::arp(toward_sandbox(frame.port.vni), wire::ArpOperation::reply,
                               IpAddress::from(arp->target), IpAddress::from(arp->sender)));
  } else if (packet->protocol != wire::Protocol::tcp) {
    return;
  } else if (const auto found = router_at_.find(packet->destination); found != router_at_.end()) {
    FakeRouter& router = routers[found->second];
    addressed_.insert(found->second);
    router.on_packet(now_, {router.envelope, copy_of(packet->payload)});
  } else if (const auto segment = tcp::decode(packet->source, packet->destination, packet->payload)) {
    if (auto accepted = tcp::Connection::accept(*segment, {5}, {})) {
      collector_ = *std::move(accepted);
    } else if (!collector_.closed()) {
      collector_.on_segment(now_, *segment);
    }
  }
}

void Rig::send_to_sandbox(const Packet& packet) {
  const bgp::Envelope& envelope = packet.envelope;
  inbox_.push_back(test::frame_of(
      toward_sandbox(envelope.circuit),
      test::packet_of({envelope.remote, envelope.local, wire::Protocol::tcp, 255}, packet.bytes)));
}

void Rig::poll_collector() {
  struct Sink final : tcp::SegmentSink {
    MutableBytes add_segment(const tcp::Tuple& tuple, size_t size) override {
      return packets.emplace_back(Packet{{Vni{1}, tuple.remote, tuple.local}, Buffer(size)}).bytes;
    }
    std::vector<Packet> packets;
  } sink;
  if (collector_reads) collector_.consume(collector_.readable().size());
  collector_.poll(now_, sink);
  for (const Packet& packet : sink.packets) send_to_sandbox(packet);
}

void Rig::query(std::string_view what, const nlohmann::json& arguments) {
  watch_.time(kQuery, [&] {
    if (const auto answer = owner_->query(now_, what, arguments)) std::ignore = answer->dump();
  });
}

void Rig::ship_journal(StepKind kind) {
  if (!owner_->has_journal()) return;
  Buffer batch = owner_->take_journal(now_, false);
  if (shadow_) replay(kind, batch);
  if (copy_ && copy_->sender->has_snapshot()) copy_->batches.emplace_back(kind, std::move(batch));
}

void Rig::replay(StepKind kind, Bytes batch) {
  const Result<> replayed = watch_.time(kind, [&] { return shadow_->replay(now_, batch); });
  if (!replayed) throw Violation(replayed.error().message);
}

void Rig::start_copy() {
  if (copy_) return;
  dispose_of(std::move(shadow_));
  copy_ = std::make_unique<Copy>();
  copy_->sender = owner_->start_copy();
}

void Rig::copy_chunk() {
  const auto chunk = watch_.time(kSendChunk, [&] { return copy_->sender->next(now_, kChunkBytes); });
  if (chunk.bytes.size() > kMostChunkBytes)
    throw Violation(fmt::format("a chunk has {} bytes", chunk.bytes.size()));
  auto built = watch_.time(kReceiveChunk, [&] { return copy_->receiver.add(now_, chunk.bytes); });
  if (!built) throw Violation(built.error().message);
  if (!chunk.last) return;
  shadow_ = *std::move(built);
  for (const auto& [kind, batch] : copy_->batches) replay(kind, batch);
  watch_.time(kDismantle, [&] { copy_.reset(); });
}

void Rig::fail_over(bool restart) {
  if (!shadow_) return;
  dispose_of(std::exchange(owner_, std::move(shadow_)));
  watch_.time(kTakeOver,
              [&] { restart ? owner_->restart(now_, 1s, out()) : owner_->resume(now_, {}, out()); });
  ship_journal(kTakeOver);
}

void Rig::dispose_of(std::unique_ptr<sandbox::Sandbox> sandbox) {
  if (!sandbox) return;
  while (!watch_.time(kDismantle, [&] { return sandbox->dismantle(); })) continue;
  watch_.time(kDismantle, [&] { sandbox.reset(); });
}

// What stays above the limit is what closing a session does not prevent: the config, the buffers that TCP has
// promised, and the work of one slice.
void Rig::check_memory_limit() const {
  const uint64_t limit = uint64_t{config.customer.limits.memory_mb} << 20;
  const uint64_t bound = limit + limit / 4 + (12 << 20) + routers.size() * (32 << 10);
  if (const uint64_t counted = summary().memory_bytes; counted > bound)
    throw Violation(fmt::format("{} MB are in use under a limit of {}", counted >> 20, limit >> 20));
}

// Copies share compiled policies, so the others go first.
void Rig::audit_memory() {
  copy_.reset();
  dispose_of(std::move(shadow_));
  const auto counted = static_cast<double>(summary().memory_bytes);
  const uint64_t before = bytes_freed_by_this_thread();
  owner_.reset();
  const auto real = static_cast<double>(bytes_freed_by_this_thread() - before);
  if (std::abs(counted - real) > real / 4 + (16 << 10))
    throw Violation(fmt::format("{:.0f} kB were counted, and {:.0f} allocated", counted / 1024, real / 1024));
}

}  // namespace perch::cost_fuzz
