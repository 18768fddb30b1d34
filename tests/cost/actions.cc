#include "actions.h"

#include "bgp/message.h"
#include "bgp/update_writer.h"
#include "configs.h"
#include "rig.h"

namespace perch::cost_fuzz {
namespace {

using bgp::testing::FakeRouter;

constexpr size_t kActions = 16;
constexpr size_t kRoundsForAnAction = 500;

// What some routers have announced.
struct Routes {
  std::span<FakeRouter> routers;
  Shape shape;
  uint32_t count;
};

// Attributes of about `bytes` bytes, which differ for each `variant`.
struct AttributeShape {
  enum Kind : uint8_t { long_path, communities, large_communities } kind;
  size_t bytes;

  [[nodiscard]] routing::Attributes make(const FakeRouter& router, uint32_t variant) const {
    routing::Attributes attributes{.med = variant};
    auto& path = attributes.as_path.segments.emplace_back().asns;
    path.push_back(router.open.asn == kSiteAsn ? 65100 : router.open.asn);
    if (router.open.asn == kSiteAsn) attributes.add(kTarget);
    if (kind == long_path) {
      router.open.four_byte_as ? path.resize(1 + bytes / 4, 4'111'111'111)
                               : path.resize(1 + bytes / 2, 61'111);
    }
    for (uint32_t i = 0; kind == communities && i < bytes / 4; ++i)
      attributes.communities.push_back(config::Community{100 << 16 | i});
    for (uint32_t i = 0; kind == large_communities && i < bytes / 12; ++i)
      attributes.large_communities.push_back({1, 2, i});
    return attributes;
  }
};

class Player {
 public:
  Player(uint64_t seed, Stopwatch& watch, bool verbose)
      : dice_(seed), watch_(watch), verbose_(verbose), rig_(draw_config(), watch) {}

  void run() {
    say("{} neighbours, {} circuits, BMP {}, {} MB", rig_.config.customer.neighbours.size(),
        rig_.config.customer.circuits.size(), rig_.config.site.bmp.has_value(),
        rig_.config.customer.limits.memory_mb);
    say_filters();
    rig_.run(kRoundsForAnAction);
    for (FakeRouter& router : rig_.routers) router.send_end_of_rib();
    if (dice_.chance(0.5)) rig_.start_copy();
    for (size_t left = 2 + dice_.below(kActions); left > 0; --left) {
      (this->*dice_.one_of({&Player::announce, &Player::announce, &Player::announce, &Player::announce,
                            &Player::withdraw, &Player::change_reading, &Player::change_reading,
                            &Player::flap, &Player::flood, &Player::reconfigure, &Player::copy, &Player::copy,
                            &Player::fail_over, &Player::query, &Player::wait}))();
      rig_.run(dice_.chance(0.2) ? dice_.size(50) : kRoundsForAnAction);
    }
    say("the end");
    rig_.audit_memory();
  }

 private:
  template <class... Args>
  void say(fmt::format_string<Args...> format, Args&&... args) const {
    if (!verbose_) return;
    const sandbox::Summary summary = rig_.summary();
    fmt::print("step {:6}, {:4} up, {:7} routes, {:6} kB: {}\n", watch_.steps().size(), summary.established,
               summary.routes, summary.memory_bytes >> 10, fmt::format(format, std::forward<Args>(args)...));
  }

  void say_filters() const {
    const config::Customer& c = rig_.config.customer;
    say("{} policies of {} terms, {} lists of {}, {} static routes of {} hops, {} ACLs of {}",
        c.policies.size(), c.policies.back().terms.size(), c.prefix_lists.size(),
        c.prefix_lists.empty() ? 0 : c.prefix_lists[0].prefixes.size(), c.static_routes.size(),
        c.static_routes.empty() ? 0 : c.static_routes[0].via.size(), c.acls.size(),
        c.acls.empty() ? 0 : c.acls[0].rules.size());
  }

  config::Router draw_config() {
    config::Router router = draw_router(dice_);
    if (dice_.chance(0.7)) draw_filters(dice_, router.customer);
    return router;
  }

  std::span<FakeRouter> some_routers() {
    const size_t count = dice_.chance(0.4) ? 1 : dice_.size(rig_.routers.size());
    return std::span(rig_.routers).subspan(dice_.below(rig_.routers.size() - count + 1), count);
  }

  void announce() {
    const std::span<FakeRouter> routers = some_routers();
    const AttributeShape attributes{static_cast<AttributeShape::Kind>(dice_.below(3)), dice_.size(3900)};
    const size_t in_each =
        dice_.chance(0.3) ? 1 : dice_.size(std::max<size_t>((4000 - attributes.bytes) / 4, 100));
    const size_t most_updates =
        std::min(200'000 / in_each, (8 << 20) / (attributes.bytes + 400)) / routers.size();
    const size_t updates = dice_.size(std::max<size_t>(most_updates, 1));
    const auto variants = static_cast<uint32_t>(dice_.size(updates));
    const auto first_variant = static_cast<uint32_t>(dice_.below(3));
    const Routes& routes =
        announced_.emplace_back(Routes{routers, draw_shape(dice_), static_cast<uint32_t>(updates * in_each)});
    say("{} routers announce {} UPDATEs of {} prefixes of shape {}, with {} sets of attributes of kind {} "
        "and {} bytes",
        routers.size(), updates, in_each, raw(routes.shape), variants, raw(attributes.kind),
        attributes.bytes);
    std::vector<Prefix> prefixes(in_each);
    for (uint32_t update = 0, next = 0; update < updates; ++update) {
      for (Prefix& prefix : prefixes) prefix = prefix_of(routes.shape, next++);
      for (FakeRouter& router : routers) {
        if (router.established)
          router.announce(prefixes, attributes.make(router, first_variant + update % variants));
      }
    }
  }

  // A few routes that stay may keep much memory from being freed.
  void withdraw() {
    if (announced_.empty()) return;
    const Routes& routes = announced_[dice_.below(announced_.size())];
    const uint32_t one_in = dice_.one_of({2, 9, 100, 2000});
    say("{} routers withdraw all but one in {} of {} prefixes", routes.routers.size(), one_in, routes.count);
    std::vector<Prefix> prefixes;
    for (uint32_t i = 0; i < routes.count; ++i) {
      if (i % one_in != one_in - 1) prefixes.push_back(prefix_of(routes.shape, i));
    }
    const Family family = prefixes.front().family();
    for (FakeRouter& router : routes.routers) {
      Buffer updates;
      bgp::UpdateWriter(updates, router.open.asn == kSiteAsn ? bgp::vpn(family) : bgp::unicast(family), {},
                        router.tag)
          .withdraw(routing::packed(prefixes));
      if (router.established) router.send(updates);
    }
  }

  void change_reading() {
    const bool reads = dice_.chance(0.3);
    const std::span<FakeRouter> routers = some_routers();
    say("{} routers {} reading", routers.size(), reads ? "go on" : "stop");
    for (FakeRouter& router : routers) router.reads = reads;
    rig_.collector_reads = dice_.chance(0.7);
  }

  void flap() {
    const std::span<FakeRouter> routers = some_routers();
    const uint64_t how = dice_.below(3);
    say("{} routers {}", routers.size(), std::array{"connect anew", "close", "send Cease"}[how]);
    for (FakeRouter& router : routers) {
      if (how == 0) router.connect();
      if (how == 1) router.close();
      if (how == 2) router.notify({bgp::ErrorCode::deconfigured});
    }
  }

  // Behind an UPDATE, so that they are all read at once.
  void flood() {
    const std::span<FakeRouter> routers = some_routers();
    const bool refreshes = dice_.chance(0.7);
    const size_t count = dice_.size(std::min<size_t>(10'000, 200'000 / routers.size()));
    say("{} routers send {} {}", routers.size(), count, refreshes ? "ROUTE-REFRESHes" : "KEEPALIVEs");
    Buffer messages;
    bgp::encode_end_of_rib(messages, bgp::AfiSafi::ipv4);
    for (size_t i = 0; i < count; ++i) {
      refreshes ? bgp::encode_route_refresh(messages, i % 2 == 0 ? bgp::AfiSafi::ipv4 : bgp::AfiSafi::ipv6)
                : bgp::encode_keepalive(messages);
    }
    for (FakeRouter& router : routers) {
      if (router.established) router.send(messages);
    }
  }

  void reconfigure() {
    draw_filters(dice_, rig_.config.customer);
    say_filters();
    rig_.configure();
  }

  void copy() {
    say("copy");
    rig_.start_copy();
  }

  void fail_over() {
    const bool restart = dice_.chance(0.3);
    say("the shadow {}", restart ? "restarts" : "resumes");
    rig_.fail_over(restart);
  }

  void query() {
    const std::string prefix =
        to_string(prefix_of(announced_.empty() ? Shape::dense : announced_.back().shape, 0));
    for (const std::string_view what : {"routes", "fib", "circuits", "neighbours", "peers", "explain"}) {
      say("show {}", what);
      rig_.query(what, what == "explain" ? nlohmann::json{{"prefix", prefix}}
                                         : nlohmann::json{{"limit", 1'000'000}});
    }
  }

  void wait() {
    const auto seconds = std::chrono::seconds(dice_.size(70));
    say("wait {} s", seconds.count());
    rig_.wait(seconds);
  }

  Dice dice_;
  Stopwatch& watch_;
  bool verbose_;
  Rig rig_;
  std::vector<Routes> announced_;
};

}  // namespace

void play(uint64_t seed, Stopwatch& watch, bool verbose) { Player(seed, watch, verbose).run(); }

}  // namespace perch::cost_fuzz
