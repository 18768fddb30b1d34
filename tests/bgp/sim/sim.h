#pragma once

// A speaker among fake routers, in virtual time.

#include <functional>

#include <nlohmann/json.hpp>

#include "fake_router.h"
#include "routing/table.h"

namespace perch::bgp::testing {

inline constexpr config::Asn kSiteAsn = 64500;

// As the sandbox of default_config() adds it to its routes.
inline const config::ExtendedCommunity kOwnMark = extended("0xc050644080010000");

// AS 64500 with two reflectors. Customer router number N is 10.0.N.2 in AS 65001 + N.
config::Router default_config(uint32_t customer_routers = 3);

// A speaker with its table, driven as a sandbox would.
class Edge : private SegmentSink {
 public:
  explicit Edge(config::Router initial = default_config(), uint64_t seed = 1);

  config::Router config;                    // edit it, then configure()
  uint32_t backbone_allowance = 1'000'000;  // for each step
  bool works = true;                        // otherwise its host has no time for long work
  uint64_t paced_prefixes = 0;

  void configure(Time now);
  // Replaces the speaker and the table by copies.
  void move();
  // Replaces them by empty ones, as when no copy is left.
  void lose_state();
  // Takes the packets, polls if it is due, and works one slice. Returns what was sent.
  std::vector<Packet> step(Time now, const std::vector<Packet>& packets);
  [[nodiscard]] Time next_deadline() const;

  Speaker& speaker() { return *speaker_; }
  routing::Table& table() { return *table_; }

 private:
  MutableBytes add_segment(const Envelope& envelope, size_t size) override;

  uint64_t seed_;
  std::shared_ptr<const config::Packed> applied_;
  std::unique_ptr<routing::Table> table_;
  std::unique_ptr<Speaker> speaker_;
  std::vector<Packet> outbox_;
};

class Sim : public Edge {
 public:
  explicit Sim(config::Router initial = default_config());

  Time now = Time{} + 1000s;
  std::vector<FakeRouter> routers;  // the customer's, then the reflectors
  std::function<void()> before_step;
  std::function<void(const std::vector<Packet>& sent)> after_step;

  FakeRouter& ce(size_t index) { return routers.at(index); }
  FakeRouter& reflector(size_t index) { return routers.at(routers.size() - 2 + index); }
  config::Neighbour& neighbour(size_t index) { return config.customer.neighbours.at(index); }

  // Applies the config, starts cold, and has each router that comes up send End-of-RIB.
  void start();
  void reconfigure();
  void crash(Duration outage, bool with_copy);
  void run_for(Duration duration);
  // Long enough for whatever needs no timer.
  void settle() { run_for(50ms); }

  [[nodiscard]] std::vector<routing::NextHop> lookup(std::string_view destination);
  [[nodiscard]] bool routes(std::string_view destination) { return !lookup(destination).empty(); }
  // Its row in `show peers`.
  [[nodiscard]] nlohmann::json peer(const FakeRouter& router);

 private:
  std::vector<Packet> in_flight_;
};

// What another PE of the same VPN would attach.
routing::Attributes from_backbone(const std::vector<config::Asn>& path = {65100});

}  // namespace perch::bgp::testing
