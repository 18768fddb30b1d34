// A host has more routing to do than it has CPU for. None of its customers may be left without turns.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class SlowHost : public SeatsTest {
 protected:
  explicit SlowHost(int hosts = 2, uint32_t customers = 8)
      : SeatsTest({.name = "c", .count = customers, .routes = {5000, 5000}}, {.io_nodes = 2, .hosts = hosts},
                  {.pps = 10, .size_bytes = 128, .churn_per_s = 10'000}) {}

  std::map<CustomerId, std::string> customers_of(const Machine& owner) {
    std::map<CustomerId, std::string> found;
    for (const lab::CustomerPlan& each : plan.customers()) {
      const Json shown = get("customers/" + each.local_name);
      if (shown["owner"] == owner.name()) found[CustomerId{shown["id"].get<uint32_t>()}] = each.local_name;
    }
    return found;
  }

  struct Turns {
    size_t count = 0;
    double longest_pause_s = 0;
  };

  // The routes always change, so a customer's turns show in the UPDATEs that it sends.
  Turns turns_of(const std::map<CustomerId, std::string>& customers, Duration span) {
    constexpr size_t kLongestKeepalive = 150;
    std::map<CustomerId, Time> sent_at;
    for (const auto& [id, name] : customers) sent_at[id] = timeline.now();
    Turns turns;
    const auto note = [&](CustomerId id) {
      const Duration pause = timeline.now() - std::exchange(sent_at.at(id), timeline.now());
      turns.count += pause > 100ms ? 1 : 0;
      turns.longest_pause_s = std::max(turns.longest_pause_s, to_seconds(pause));
    };
    underlay.set_filter([&](Ipv4Address /*from*/, const Datagram& datagram) {
      if (datagram.peer.port != kFabricPort) return false;
      for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
        using enum wire::RecordKind;
        if ((record.header.kind == segment || record.header.kind == lone_segment) &&
            record.payload.size() > kLongestKeepalive && sent_at.contains(record.header.customer))
          note(record.header.customer);
      });
      return false;
    });
    timeline.run_for(span);
    underlay.set_filter({});
    for (const auto& [id, name] : customers) note(id);
    return turns;
  }

  Machine& host = *site.hosts()[0];
  Machine& other = *site.hosts()[1];
};

TEST_F(SlowHost, GoesOnRoutingBesideHandoversThatItCannotCatchUpWith) {
  start_customers();
  const auto residents = customers_of(host);
  const auto newcomers = customers_of(other);
  at_next<ownership::Marker>([&] { host.set_step_cost(5ms); });
  host.set_step_cost(200us);
  for (const auto& [id, name] : newcomers)
    site.call("POST", "/v1/customers/" + name + "/move", {{"to", host.name()}});
  timeline.run_for(500ms);
  EXPECT_LT(turns_of(residents, 15s).longest_pause_s, 7);
}

class SlowHostOfThree : public SlowHost {
 protected:
  SlowHostOfThree() : SlowHost(3, 12) {}
};

TEST_F(SlowHostOfThree, GoesOnRoutingForACustomerWhoseCopyIsOutpaced) {
  start_customers();
  const auto residents = customers_of(host);
  host.set_step_cost(2ms);
  for (lab::CustomerIndex each = 0; each < plan.customers().size(); ++each)
    outside.shard().flood(timeline.now(), each, lab::FloodKind::heavy, 50);
  timeline.run_for(1s);
  other.power_off();
  EXPECT_LT(turns_of(residents, 10s).longest_pause_s, 2);
}

TEST_F(SlowHostOfThree, GoesOnRoutingBesideCustomersThatRecover) {
  start_customers();
  const auto residents = customers_of(host);
  other.kill();
  site.hosts()[2]->kill();
  timeline.run_until(
      30s, [&] { return resets() > 0; }, 1ms);
  host.set_step_cost(2ms);
  timeline.run_for(1s);
  EXPECT_GT(turns_of(residents, 10s).count, 70u);
}

}  // namespace
}  // namespace perch::sim
