// Owners publish their tables to gate and standby, on a simulated site under churn and traffic.

#include "../known_bug.h"
#include "base/archive.h"
#include "bundles.h"
#include "fib/stream.h"
#include "seated_site_fixture.h"

namespace perch::sim {
namespace {

double metric(const Machine& node, const std::string& name, std::string_view label = "") {
  std::istringstream lines(node.metrics());
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("perch_" + name) && line.find(label) != std::string::npos)
      return std::stod(line.substr(line.rfind(' ')));
  }
  throw std::runtime_error(node.name() + " has no metric " + name);
}

double whole_tables(const Machine& node) { return metric(node, "table_streams_total", "whole"); }

class TableStream : public SeatedSiteTest {
 protected:
  explicit TableStream(uint32_t routes = 5000, size_t table_bytes = SIZE_MAX, uint32_t churn_per_s = 100,
                       size_t overflow_bytes = SIZE_MAX)
      : SeatedSiteTest(
            churning(routes, churn_per_s),
            {.io_nodes = 3, .hosts = 4, .table_bytes = table_bytes, .overflow_bytes = overflow_bytes}) {}

  static lab::Scenario churning(uint32_t routes, uint32_t churn_per_s) {
    lab::Scenario scenario = one_customer({.name = "c", .routes = {routes, routes}, .ipv6 = 0.2});
    scenario.fleet.forwarding = "gate";
    scenario.load.churn_per_s = churn_per_s;
    return scenario;
  }

  void SetUp() override {
    start_customers();
    timeline.run_for(500ms);
  }

  double forwarded_by_hosts() {
    double packets = 0;
    for (const Machine* host : site.hosts())
      packets += host->is_up() ? metric(*host, "packets_forwarded_total") : 0;
    return packets;
  }

  void move(const std::string& seat, const Machine& to) {
    insist(customer + "/move", {{"to", to.name()}});
    ASSERT_TRUE(becomes(customer, ("/" + seat).c_str(), to.name()));
    ASSERT_TRUE(settles());
  }

  Machine& spare_io_node() {
    const std::array taken{&holder_of("gate"), &holder_of("standby")};
    return **std::ranges::find_if(site.io_nodes(),
                                  [&](Machine* node) { return std::ranges::count(taken, node) == 0; });
  }

  // Drops the datagrams that have a message of the stream for which `is_lost` holds.
  void lose(std::function<bool(Ipv4Address to, const fib::Message&)> is_lost) {
    underlay.set_filter([is_lost = std::move(is_lost)](Ipv4Address /*from*/, const Datagram& datagram) {
      bool drops = false;
      if (datagram.peer.port != kFabricPort) return false;
      for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
        if (record.header.kind != wire::RecordKind::table) return;
        const auto message = load<fib::Message>(record.payload);
        drops |= message && is_lost(datagram.peer.address, *message);
      });
      return drops;
    });
  }
};

TEST_F(TableStream, LetsTheGateForwardEveryPacket) {
  EXPECT_EQ(call("GET", customer)["forwarding"], "gate");
  EXPECT_GT(
      call("GET", "nodes/" + holder_of("standby").name())["table_bytes"].get<size_t>(),
      call("GET", "nodes/" + spare_io_node().name())["table_bytes"].get<size_t>() + 5000 * sizeof(uint32_t));
  timeline.run_for(2s);
  expect_that_nobody_noticed();
  EXPECT_EQ(forwarded_by_hosts(), 0);
}

TEST_F(TableStream, NeedsNoWholeTableForAMoveOfHosts) {
  const double before = whole_tables(holder_of("gate")) + whole_tables(holder_of("standby"));
  move("owner", spare_host());
  move("owner", holder_of("shadow"));
  EXPECT_EQ(whole_tables(holder_of("gate")) + whole_tables(holder_of("standby")), before);
  expect_that_nobody_noticed();
  EXPECT_EQ(forwarded_by_hosts(), 0);
}

class SlowTableStream : public TableStream {
 protected:
  SlowTableStream() : TableStream(400'000, SIZE_MAX, /*churn_per_s=*/0) {}
};

TEST_F(SlowTableStream, IsNotBegunAgainWhileTheNextGateLoadsIt) {
  Machine& target = spare_io_node();
  const Ipv4Address owner = holder_of("owner").address();
  const Json epoch = call("GET", customer)["epoch"];
  insist(customer + "/move", {{"to", target.name()}});
  ASSERT_TRUE(timeline.run_until(
      5s, [&] { return whole_tables(target) == 1; }, 1ms));
  underlay.set_delay(owner, target.address(), 90ms);
  timeline.run_for(4500ms);
  EXPECT_EQ(call("GET", customer)["epoch"], epoch) << "it is still loading, and no other term has started";
  underlay.set_delay(owner, target.address(), 0ms);
  EXPECT_TRUE(becomes(customer, "/gate", target.name()));
  EXPECT_EQ(whole_tables(target), 1) << call("GET", "events").dump(1);
}

// Keepalives take the high-water mark beyond the table's last change.
class QuietTableStream : public TableStream {
 protected:
  QuietTableStream() : TableStream(5000, SIZE_MAX, /*churn_per_s=*/0) {}
};

TEST_F(QuietTableStream, LetsTheStandbyForwardFromItsFirstPacket) {
  Machine& standby = holder_of("standby");
  underlay.set_delay(holder_of("owner").address(), standby.address(), 5ms);
  timeline.run_for(4s);
  holder_of("gate").power_off();
  ASSERT_TRUE(becomes(customer, "/gate", standby.name()));
  timeline.run_for(1s);
  EXPECT_EQ(whole_tables(standby), 1);
  EXPECT_GT(metric(standby, "packets_forwarded_total"), 900);
  EXPECT_EQ(forwarded_by_hosts(), 0);
}

TEST_F(TableStream, HoldsSegmentsUntilTheGateHasTheirChanges) {
  Machine& gate = holder_of("gate");
  lose([&](Ipv4Address to, const fib::Message& /*message*/) { return to == gate.address(); });
  timeline.run_for(200ms);
  int segments = 0;
  gate.set_tap([&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::fabric || sent) return;
    for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
      segments += wire::is_segment(record.header.kind) ? 1 : 0;
    });
  });
  timeline.run_for(300ms);
  EXPECT_EQ(segments, 0);
  underlay.set_filter({});
  timeline.run_for(300ms);
  EXPECT_GT(segments, 0);
  gate.set_tap({});
}

TEST_F(TableStream, RepairsLostChunksAndAcknowledgements) {
  Random random{7};
  lose([&](Ipv4Address /*to*/, const fib::Message& /*message*/) { return random.below(10) == 0; });
  timeline.run_for(3s);
  underlay.set_filter({});
  ASSERT_TRUE(settles());
  expect_that_nobody_noticed();
}

TEST_F(TableStream, ReplacesATableThatIsAheadOfThePromotedShadow) {
  Machine& gate = holder_of("gate");
  Machine& owner = holder_of("owner");
  Machine& shadow = holder_of("shadow");
  underlay.cut(owner.address(), shadow.address());
  timeline.run_for(100ms);
  owner.kill();
  ASSERT_TRUE(becomes(customer, "/owner", shadow.name()));
  timeline.run_for(2s);
  EXPECT_EQ(whole_tables(gate), 2);
  EXPECT_EQ(forwarded_by_hosts(), 0);
  const lab::Figures total = finish().total();
  EXPECT_EQ(total.session_resets + total.packets_misdelivered + total.wrong_routes, 0U);
}

TEST_F(TableStream, EndsAndBeginsAgainWithTheSitesConfig) {
  Json config = lab::site_config(plan, outside.addresses(), 0);
  for (const char* forwarding : {"host", "gate"}) {
    config["forwarding"] = forwarding;
    ASSERT_FALSE(insist("apply", {{"site", config}}).contains("error"));
    ASSERT_TRUE(becomes(customer, "/forwarding", forwarding));
    const double before = forwarded_by_hosts();
    timeline.run_for(1s);
    EXPECT_EQ(forwarded_by_hosts() > before, config["forwarding"] == "host");
  }
  expect_that_nobody_noticed();
}

TEST_F(TableStream, SendsNothingForAnIdleCustomer) {
  outside.shard().stop_load(timeline.now());
  timeline.run_for(2s);
  int messages = 0;
  lose([&](Ipv4Address /*to*/, const fib::Message& /*message*/) {
    ++messages;
    return false;
  });
  timeline.run_for(15s);
  EXPECT_EQ(messages, 0);
  underlay.set_filter({});
}

class LargeTableStream : public TableStream {
 protected:
  explicit LargeTableStream(size_t table_bytes = SIZE_MAX, size_t overflow_bytes = SIZE_MAX)
      : TableStream(40'000, table_bytes, 100, overflow_bytes) {}
};

TEST_F(LargeTableStream, LoadsTheNextGateBeforeItTakesOver) {
  Machine& next = spare_io_node();
  underlay.set_delay(holder_of("owner").address(), next.address(), 5ms);
  move("gate", next);
  expect_that_nobody_noticed();
  EXPECT_EQ(forwarded_by_hosts(), 0);
}

TEST_F(LargeTableStream, LeavesPacketsToTheSandboxWhileAWholeTableTakesOverASecond) {
  Machine& owner = holder_of("owner");
  const Ipv4Address gate = holder_of("gate").address();
  underlay.cut(owner.address(), holder_of("shadow").address());
  // A leader would take the customer off the lossy link.
  for (Machine* controller : site.controllers()) controller->kill();
  timeline.run_for(100ms);
  // One window of chunks in 700 ms.
  Time pass_at = timeline.now() + 700ms;
  lose([&](Ipv4Address to, const fib::Message& message) {
    const auto* chunk = std::get_if<fib::Chunk>(&message.body);
    if (to != gate || chunk == nullptr || chunk->sequence % fib::kWindowChunks != 1) return false;
    if (timeline.now() < pass_at) return true;
    pass_at = timeline.now() + 700ms;
    return false;
  });
  owner.kill();
  timeline.run_for(900ms);
  EXPECT_EQ(forwarded_by_hosts(), 0);
  EXPECT_TRUE(timeline.run_until(
      3s, [&] { return forwarded_by_hosts() > 200; }, 50ms));
  underlay.set_filter({});
  timeline.run_for(200ms);
  const double meanwhile = forwarded_by_hosts();
  timeline.run_for(1s);
  EXPECT_EQ(forwarded_by_hosts(), meanwhile);
  EXPECT_EQ(finish().total().session_resets, 0U);
}

TEST_F(LargeTableStream, OutlivesEveryHostThoughAWholeTableHasTakenOverASecond) {
  const KnownBug bug("GK5b", "no last routes");
  Machine& owner = holder_of("owner");
  const Machine& gate = holder_of("gate");
  underlay.cut(owner.address(), holder_of("shadow").address());
  for (Machine* controller : site.controllers()) controller->kill();
  timeline.run_for(100ms);
  Time pass_at = timeline.now() + 700ms;
  lose([&](Ipv4Address to, const fib::Message& message) {
    const auto* chunk = std::get_if<fib::Chunk>(&message.body);
    if (to != gate.address() || chunk == nullptr || chunk->sequence % fib::kWindowChunks != 1) return false;
    if (timeline.now() < pass_at) return true;
    pass_at = timeline.now() + 700ms;
    return false;
  });
  owner.kill();
  ASSERT_TRUE(timeline.run_until(
      4s, [&] { return forwarded_by_hosts() > 200; }, 50ms));
  underlay.set_filter({});
  for (Machine* host : site.hosts()) host->power_off();
  timeline.run_for(2s);
  const double before = metric(gate, "packets_forwarded_total");
  timeline.run_for(1s);
  EXPECT_GT(metric(gate, "packets_forwarded_total") - before, 900) << "no last routes";
}

class TableBeyondTheKernel : public LargeTableStream {
 protected:
  TableBeyondTheKernel() : LargeTableStream(512 << 10) {}
};

TEST_F(TableBeyondTheKernel, ForwardsInUserSpaceAndLeavesTheKernelsMemoryToOthers) {
  timeline.run_for(2s);
  const Machine& gate = holder_of("gate");
  EXPECT_EQ(call("GET", customer)["forwarding"], "gate");
  EXPECT_GT(metric(gate, "fib_overflow_bytes"), 200'000);
  EXPECT_LT(metric(gate, "fib_bytes") - metric(gate, "fib_overflow_bytes"), 64 << 10);
  const std::pair before(whole_tables(gate), forwarded_by_hosts());
  timeline.run_for(3s);
  EXPECT_EQ(std::pair(whole_tables(gate), forwarded_by_hosts()), before);
  expect_that_nobody_noticed();
}

TEST_F(TableBeyondTheKernel, OutlivesEveryHost) {
  timeline.run_for(2s);
  const Machine& gate = holder_of("gate");
  for (Machine* host : site.hosts()) host->power_off();
  timeline.run_for(2s);
  const double before = metric(gate, "packets_forwarded_total");
  timeline.run_for(1s);
  EXPECT_GT(metric(gate, "packets_forwarded_total") - before, 900);
}

class TableThatDoesNotFit : public LargeTableStream {
 protected:
  TableThatDoesNotFit() : LargeTableStream(512 << 10, 128 << 10) {}

  // The site does not become healthy.
  void SetUp() override {
    timeline.run_for(2s);
    admin.apply_all();
    ASSERT_TRUE(timeline.run_until(
        20s, [&] { return outside.shard().progress().converged(); }, 100ms));
    admin.stop();
    outside.shard().start_load(timeline.now());
  }
};

TEST_F(TableThatDoesNotFit, IsLeftToTheHostAndTheStatusSaysSo) {
  EXPECT_EQ(call("GET", customer)["forwarding"], "host");
  const Json problem = call("GET", "status")["problems"].at(0);
  EXPECT_EQ(problem["kind"], "tables_full");
  EXPECT_EQ(problem["customers"], Json::array({plan.customer(0).local_name}));
  const double tries = whole_tables(holder_of("gate"));
  timeline.run_for(3s);
  EXPECT_EQ(whole_tables(holder_of("gate")), tries);
  expect_that_nobody_noticed();
  EXPECT_GT(forwarded_by_hosts(), 3000);
}

}  // namespace
}  // namespace perch::sim
