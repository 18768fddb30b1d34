// The figures of `perch show circuits`, against the frames that the I/O nodes' ports have really carried.

#include "io/underlay/echo.h"
#include "seats_fixture.h"
#include "wire/ip_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

constexpr std::array kFigures{"received_packets", "received_bytes", "sent_packets", "sent_bytes"};

class CircuitCounters : public SeatsTest {
 protected:
  void SetUp() override {
    timeline.run_for(2s);
    admin.apply_all();
    ASSERT_TRUE(settles());
    timeline.run_for(5s);
    mac_ = get(customer)["config"]["identity"]["mac"];
    for (Machine* gate : site.io_nodes()) gate->set_tap(std::bind_front(&CircuitCounters::observe, this));
    const Json page = read_between_frames();
    for (const Json& row : page.at("circuits")) carried_[row["vni"].dump()] = row;
    transit_ = page.at("forwarded_packets");
    outside.shard().start_load(timeline.now());
    poll_for(2s);
  }

  // As a billing system would.
  void poll_for(Duration span) {
    for (const Time until = timeline.now() + span; timeline.now() < until; timeline.run_for(20ms)) {
      const Json page = call("GET", customer + "/show/circuits");
      if (!page.contains("circuits")) continue;
      for (const Json& row : page["circuits"]) compare_with_last(row);
    }
  }

  void move_to(const Machine& node, const char* seat) {
    call("POST", customer + "/move", {{"to", node.name()}});
    poll_for(3s);
    ASSERT_EQ(get(customer)[seat], node.name());
  }

  // `lost` is how many received frames an outage may have cost.
  void expect_exact_counts(uint64_t lost = 0) {
    outside.shard().stop_load(timeline.now());
    poll_for(3s);
    EXPECT_EQ(discontinuities, 0U);
    const Json page = read_between_frames();
    uint64_t missing = 0;
    for (const Json& row : page.at("circuits")) {
      const Json& carried = carried_[row["vni"].dump()];
      missing += carried["received_packets"].get<uint64_t>() - row["received_packets"].get<uint64_t>();
      for (const char* figure : std::span(kFigures).subspan(lost == 0 ? 0 : 2))
        EXPECT_EQ(row[figure], carried[figure]) << figure << " of " << row["name"];
    }
    EXPECT_LE(missing, lost);
    const lab::Figures total = outside.shard().finish(timeline.now()).total();
    EXPECT_GT(total.packets_sent, 1000U);
    EXPECT_EQ(page["forwarded_packets"], transit_);
  }

  size_t discontinuities = 0;
  std::map<std::string, Json> last_rows;

 private:
  Json read_between_frames() {
    for (;;) {
      const Json before = carried_;
      timeline.run_for(5ms);
      Json page = get(customer + "/show/circuits");
      if (before == carried_) return page;
    }
  }

  void compare_with_last(const Json& row) {
    const Json last = std::exchange(last_rows[row["name"]], row);
    if (last.is_null()) return;
    if (row.value("discontinuity_time_ms", Json()) != last.value("discontinuity_time_ms", Json())) {
      ++discontinuities;
      return;
    }
    for (const char* figure : kFigures) EXPECT_GE(row[figure], last[figure]) << figure;
  }

  void observe(const Machine& node, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::outside) return;
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
      if (io::parse_echo(frame)) return;  // the gate's own probe
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      // Every I/O node gets a copy of a router's broadcast.
      const bool is_first_copy =
          !sent && ethernet.destination.is_multicast() && &node == site.io_nodes().front();
      if (!is_first_copy && to_string(sent ? ethernet.source : ethernet.destination) != mac_) return;
      // A broadcast is one frame, to however many switches it goes.
      if (sent && ethernet.destination.is_multicast() &&
          first_switches_.try_emplace(vni, datagram.peer).first->second != datagram.peer)
        return;
      Json& figures = carried_[std::to_string(raw(vni))];
      if (figures.is_null()) figures = Json::object();
      const std::string way = sent ? "sent" : "received";
      figures[way + "_packets"] = figures.value(way + "_packets", uint64_t{0}) + 1;
      figures[way + "_bytes"] = figures.value(way + "_bytes", uint64_t{0}) + frame.size();
      // The customer has no BFD, so all its UDP is the load, bare or in a tunnel.
      const auto packet = wire::parse_ip(ethernet);
      if (sent && packet && packet->protocol == wire::Protocol::udp && to_string(ethernet.source) == mac_)
        ++transit_;
    });
  }

  std::string mac_;
  Json carried_;  // by VNI
  std::map<Vni, Endpoint> first_switches_;
  uint64_t transit_ = 0;
};

TEST_F(CircuitCounters, AreExactWithNoFault) { expect_exact_counts(); }

TEST_F(CircuitCounters, AreExactThroughAnOwnersCrash) {
  holder_of("owner").power_off();
  poll_for(3s);
  expect_exact_counts();
}

TEST_F(CircuitCounters, AreExactWhileAnOwnerStalls) {
  Machine& owner = holder_of("owner");
  owner.pause();
  timeline.run_for(250ms);
  owner.resume();
  expect_exact_counts();
}

TEST_F(CircuitCounters, GoOnInAReplacement) {
  Machine& shadow = holder_of("shadow");
  holder_of("owner").kill();
  shadow.kill();
  poll_for(10s);
  expect_exact_counts(/*lost=*/2000);
}

TEST_F(CircuitCounters, AreExactThroughMovesOfOwnerAndGate) {
  const Machine& first_gate = holder_of("gate");
  move_to(spare(site.hosts()), "owner");
  move_to(spare(site.io_nodes()), "gate");
  move_to(first_gate, "gate");
  move_to(holder_of("standby"), "gate");
  expect_exact_counts();
}

TEST_F(CircuitCounters, OutliveADrainedGateWhoseLeaderDiedInTheHandover) {
  Machine& gate = holder_of("gate");
  at_next<ownership::Marker>([this] { switch_off_controllers(); });
  call("POST", "drain", {{"nodes", {gate.name()}}});
  timeline.run_for(15s);
  for (Machine* controller : site.controllers()) controller->start();
  ASSERT_TRUE(becomes("nodes/" + gate.name(), "/drain/state", "done"));
  gate.power_off();
  expect_exact_counts();
}

TEST_F(CircuitCounters, HaveNoDiscontinuityWhenAStalledGateIsReplaced) {
  Machine& gate = holder_of("gate");
  stall_briefly(gate);
  poll_for(3s);
  ASSERT_NE(get(customer)["gate"], gate.name());
  expect_exact_counts(/*lost=*/100);
}

TEST_F(CircuitCounters, GoOnWithAGapAtAGatesCrash) {
  const Json before = last_rows.at("core");
  holder_of("gate").power_off();
  poll_for(5s);
  move_to(holder_of("standby"), "gate");
  EXPECT_EQ(discontinuities, 0U);
  EXPECT_GT(get(customer + "/show/circuits").value("gap_time_ms", Json()),
            before.at("discontinuity_time_ms"));
  EXPECT_GT(last_rows.at("core")["sent_packets"], before.at("sent_packets"));
}

TEST_F(CircuitCounters, HaveOneDiscontinuityIfAGateCrashesWithItsStandbyAndTheLeader) {
  const Json before = last_rows.at("core");
  Machine& standby = holder_of("standby");
  holder_of("gate").power_off();
  standby.kill();
  standby.start();
  switch_off_controllers();
  for (Machine* controller : site.controllers()) controller->start();
  poll_for(15s);
  move_to(holder_of("standby"), "gate");
  EXPECT_EQ(discontinuities, last_rows.size());
  EXPECT_GT(last_rows.at("core").at("discontinuity_time_ms"), before.at("discontinuity_time_ms"));
  EXPECT_GT(last_rows.at("core")["sent_packets"], 0);
}

TEST_F(CircuitCounters, GoOnInACircuitThatIsRemovedAndPutBack) {
  Json without = lab_config();
  for (const char* list : {"circuits", "neighbours"}) without[list].erase(0);
  apply(without);
  poll_for(3s);
  apply(lab_config());
  poll_for(3s);
  EXPECT_EQ(discontinuities, 0U);
}

}  // namespace
}  // namespace perch::sim
