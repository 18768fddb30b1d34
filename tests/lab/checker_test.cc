// Each test makes Perch misbehave in one way, and the checker must report exactly that.

#include <gmock/gmock.h>

#include "lab/traffic/packet.h"
#include "rig.h"

namespace perch::lab {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;
using Frame = Rig::Frame;

class Checker : public testing::Test {
 protected:
  Checker() {
    rig.begin();
    rig.run_for(100ms);
  }

  [[nodiscard]] Vni circuit(CustomerIndex customer, uint32_t router) const {
    return vni_of(rig.plan().customer(customer), kReflectors + router);
  }
  [[nodiscard]] auto data_on(Vni vni) const {
    return [vni](const Frame& frame) { return frame.port.vni == vni && frame.is_data(); };
  }
  [[nodiscard]] auto bgp_on(Vni vni) const {
    return [vni](const Frame& frame) {
      return frame.port.vni == vni && frame.segment() && !frame.segment()->payload.empty();
    };
  }

  // Hands the first frame that matches to `tamper` instead of delivering it, and runs until that has
  // happened.
  void tamper_with_one(const std::function<bool(const Frame&)>& matches,
                       const std::function<void(Frame)>& tamper) {
    bool done = false;
    rig.doctor = [&](const Frame& frame) {
      if (done || !matches(frame)) return rig.deliver(frame);
      done = true;
      tamper(frame);
    };
    for (const Time limit = rig.now() + 10s; !done && rig.now() < limit;) rig.run_for(1ms);
    rig.doctor = nullptr;
    ASSERT_TRUE(done);
  }

  // The frame with another TCP segment in it.
  static Frame forge(Frame frame, const tcp::Header& header, Bytes payload) {
    struct Sink final : tcp::SegmentSink, wire::FrameSink {
      MutableBytes add_frame(wire::Port, size_t size) override { return bytes = Buffer(size); }
      MutableBytes add_segment(const tcp::Tuple& tuple, size_t size) override {
        return wire::add_ip_frame(*this, hop, {tuple.local, tuple.remote, wire::Protocol::tcp}, size);
      }
      wire::Hop hop;
      Buffer bytes;
    } sink;
    const auto ethernet = *wire::parse_ethernet(frame.bytes);
    sink.hop = {frame.port, ethernet.source, ethernet.destination};
    const tcp::Tuple theirs = frame.segment()->tuple;
    tcp::send({theirs.remote, theirs.local, theirs.remote_port, theirs.local_port}, header, payload, "",
              sink);
    frame.bytes = sink.bytes;
    return frame;
  }

  // Puts a term in front of one of customer 0's policies, behind the lab's back.
  void add_term(const std::string& policy_name, const nlohmann::json& term) {
    rig.configure(0, 0, [&](nlohmann::json& config) {
      for (auto& policy : config["policies"]) {
        if (policy["name"] == policy_name) policy["terms"].insert(policy["terms"].begin(), term);
      }
    });
    rig.run_for(1s);
  }

  [[nodiscard]] std::string prefix_from(Origin origin) const {
    const Table table(rig.plan().customer(0));
    return to_string(table.prefix_of(table.routes_of(Family::ipv4, origin).begin).widen());
  }

  std::string faults() {
    record = rig.finish();
    return faults_in(record);
  }

  Rig rig{"[{group: a, count: 2, routes: 200, sessions: 4}]"};
  Record record;
};

TEST_F(Checker, ReportsABlackholeWithItsLength) {
  rig.shard().probe(0, true);
  uint64_t dropped = 0;
  rig.doctor = [&](const Frame& frame) {
    const bool its = customer_with_mac(wire::parse_ethernet(frame.bytes)->source) == 0;
    if (!its || !frame.is_data()) return rig.deliver(frame);
    ++dropped;
  };
  rig.run_for(80ms);
  rig.doctor = nullptr;
  rig.run_for(100ms);
  EXPECT_EQ(faults(), fmt::format("lost={}", dropped));
  EXPECT_THAT(record.customers[0].worst_gap, AllOf(Ge(74ms), Le(80ms)));
  EXPECT_THAT(record.customers[0].worst_stall, AllOf(Ge(77ms), Le(84ms)));
  EXPECT_EQ(record.customers[1].worst_gap, 0s);
  ASSERT_EQ(record.losses.size(), 2) << "one run each way";
  EXPECT_THAT(record.losses[0].first, AllOf(Ge(100ms), Le(103ms)));
}

TEST_F(Checker, ReportsAStallThatLosesNothing) {
  std::vector<Frame> held;
  rig.shard().probe(0, true);
  rig.doctor = [&](const Frame& frame) { held.push_back(frame); };
  rig.run_for(40ms);
  rig.doctor = nullptr;
  for (const Frame& frame : held) rig.deliver(frame);
  EXPECT_EQ(faults(), "");
  EXPECT_EQ(record.customers[0].worst_stall, 40ms);
  EXPECT_EQ(record.customers[0].excess_stall, 40ms);
}

TEST_F(Checker, TakesFromAStallOnlyThePartThatTheBareRelayShared) {
  RelayStalls relay;
  rig.shard().compare_with(relay);
  for (const auto& [from, until] : {std::pair(-50ms, -20ms), {10ms, 25ms}, {35ms, 90ms}}) {
    relay.probe_due(rig.now() + from);
    relay.probe_returned(rig.now() + until);
  }
  std::vector<Frame> held;
  rig.shard().probe(0, true);
  rig.doctor = [&](const Frame& frame) { held.push_back(frame); };
  rig.run_for(40ms);
  rig.doctor = nullptr;
  for (const Frame& frame : held) rig.deliver(frame);
  EXPECT_EQ(faults(), "");
  EXPECT_EQ(record.customers[0].worst_stall, 40ms);
  EXPECT_EQ(record.customers[0].excess_stall, 20ms);
}

TEST_F(Checker, KeepsALongGapAsOne) {
  rig.shard().probe(0, true);
  rig.doctor = [](const Frame&) {};
  rig.run_for(300ms);
  rig.doctor = nullptr;
  rig.run_for(3s);
  faults();
  std::erase_if(record.gaps, [](const LossRun& gap) { return gap.customer != 0; });
  ASSERT_EQ(record.gaps.size(), 2) << "one each way";
  EXPECT_THAT(record.gaps[0].last - record.gaps[0].first, AllOf(Ge(294ms), Le(300ms)));
}

TEST_F(Checker, FilesALossUnderTheWindowInWhichItWasSent) {
  tamper_with_one(data_on(kCoreVni), [](const Frame&) {});
  rig.shard().begin_window(rig.now());
  rig.run_for(3s);
  EXPECT_EQ(faults(), "lost=1");
  EXPECT_EQ(record.windows.at(0).packets_lost, 1);
}

TEST_F(Checker, ReportsADuplicateHoweverLate) {
  Frame copy;
  tamper_with_one(data_on(kCoreVni), [&](const Frame& frame) { rig.deliver(copy = frame); });
  rig.run_for(5s);
  rig.deliver(copy);
  EXPECT_EQ(faults(), "duplicated=1");
}

TEST_F(Checker, ReportsAPacketThatWasOvertaken) {
  Frame held;
  tamper_with_one(data_on(circuit(0, 0)), [&](const Frame& frame) { held = frame; });
  rig.run_for(500ms);
  rig.deliver(held);
  EXPECT_EQ(faults(), "reordered=1");
}

TEST(CheckerOfPlainVxlan, ReportsAPacketOnlyIfOneOfItsOwnFlowOvertookIt) {
  const auto flow_of = [](const Frame& frame) {
    const auto packet = *wire::parse_ip(*wire::parse_ethernet(frame.bytes));
    return std::pair(packet.source, packet.destination);
  };
  for (const bool by_its_own : {false, true}) {
    Rig rig("[{group: a, routes: 1, sessions: 5}]", "{pps: 4000, framing: plain}");
    rig.begin();
    std::optional<Frame> held;
    size_t times = 0;
    rig.doctor = [&](const Frame& frame) {
      const bool is_data = frame.is_data() && frame.port.vni != kCoreVni;
      if (!is_data || times == 1 || (held && flow_of(*held) != flow_of(frame))) return rig.deliver(frame);
      if (!held) {
        held = frame;
        return;
      }
      rig.deliver(by_its_own ? frame : *held);
      rig.deliver(by_its_own ? *held : frame);
      held.reset();
      ++times;
    };
    rig.run_for(2s);
    EXPECT_EQ(faults_in(rig.finish()), by_its_own ? "reordered=1" : "");
    EXPECT_EQ(times, 1U);
  }
}

TEST_F(Checker, ReportsAPacketAtTheWrongCustomer) {
  tamper_with_one(data_on(circuit(0, 0)), [&](Frame frame) {
    frame.port.vni = circuit(1, 0);
    rig.deliver(frame);
  });
  EXPECT_EQ(faults(), "lost=1 misdelivered=1");
  EXPECT_THAT(evidence_in(record), HasSubstr("router-0 of site-0/a-1"));
}

TEST_F(Checker, ReportsAPacketWithAnotherCustomersLabel) {
  tamper_with_one(data_on(kCoreVni), [&](Frame frame) {
    frame.bytes[wire::kEthernetHeaderBytes + 30] ^= 0x10;
    rig.deliver(frame);
  });
  EXPECT_EQ(faults(), "lost=1 misdelivered=1");
}

TEST_F(Checker, ReportsAPacketOnTheWrongCircuitOfTheRightCustomer) {
  tamper_with_one(data_on(circuit(0, 0)), [&](Frame frame) {
    frame.port.vni = circuit(0, 1);
    std::ranges::copy(peer_mac(kReflectors + 1).octets, frame.bytes.begin());
    rig.deliver(frame);
  });
  EXPECT_EQ(faults(), "lost=1 misdelivered=1");
  EXPECT_THAT(evidence_in(record), HasSubstr("via router-0 (never changed)"));
}

TEST_F(Checker, ReportsADamagedPacket) {
  tamper_with_one(data_on(circuit(0, 0)), [&](Frame frame) {
    frame.bytes.back() ^= 1;
    rig.deliver(frame);
  });
  EXPECT_EQ(faults(), "lost=1 corrupted=1");
}

TEST_F(Checker, ReportsAReset) {
  tamper_with_one(bgp_on(circuit(1, 1)), [&](const Frame& frame) {
    rig.deliver(forge(frame, {.sequence = frame.segment()->header.sequence, .flags = tcp::kRst}, {}));
  });
  rig.run_for(20s);
  EXPECT_THAT(faults(), HasSubstr("resets=1"));
  EXPECT_EQ(record.customers[1].session_resets, 1);
  EXPECT_THAT(evidence_in(record), HasSubstr("router-1: the connection was closed"));
}

TEST_F(Checker, ResetsASessionThatIsSilentForItsHoldTimeOrALittleLess) {
  tamper_with_one(bgp_on(circuit(0, 0)), [&](const Frame& frame) { rig.deliver(frame); });
  rig.doctor = [&](const Frame& frame) {
    if (!bgp_on(circuit(0, 0))(frame)) rig.deliver(frame);
  };
  rig.run_for(6700ms);
  EXPECT_EQ(rig.shard().progress().session_resets, 0);
  rig.run_for(2310ms);
  EXPECT_EQ(rig.shard().progress().session_resets, 1);
}

// The forged UPDATE takes the place of a keepalive, and the run ends before the sandbox can notice.
TEST_F(Checker, ReportsADuplicateAnnouncement) {
  const Table table(rig.plan().customer(0));
  const ShortPrefix prefix = table.prefix_of(0);
  Buffer update;
  encode_announcement(
      update, Safi::unicast,
      {table.exported(table.set_of(0), 0, prefix.length), circuit_address(Family::ipv4, 2, End::sandbox)},
      std::nullopt, std::array{Destination{prefix}});
  tamper_with_one(bgp_on(circuit(0, 0)),
                  [&](const Frame& frame) { rig.deliver(forge(frame, frame.segment()->header, update)); });
  EXPECT_EQ(faults(), "customer_updates=1");
  EXPECT_THAT(evidence_in(record), HasSubstr(to_string(prefix.widen())));
}

TEST_F(Checker, ReportsARouteWithAWrongAttribute) {
  const std::string prefix = prefix_from({0, kReflectors});
  add_term("to-backbone", {{"name", "x"}, {"match", {{"prefixes", {prefix}}}}, {"set", {{"med", 999}}}});
  EXPECT_EQ(faults(), "backbone_updates=2 wrong_routes=2");
  EXPECT_THAT(evidence_in(record), HasSubstr(prefix + " with the wrong attributes"));
}

TEST_F(Checker, ReportsARouteThatIsMissing) {
  const std::string prefix = prefix_from({});
  add_term("export", {{"name", "x"}, {"match", {{"prefixes", {prefix}}}}, {"action", "reject"}});
  EXPECT_EQ(faults(), "customer_updates=2 wrong_routes=2");
  EXPECT_THAT(evidence_in(record), HasSubstr("lacks " + prefix));
}

TEST_F(Checker, ReportsARouteThatIsInNobodysTable) {
  rig.configure(0, 0, [](nlohmann::json& config) {
    config["static_routes"].push_back({{"prefix", "192.168.0.0/24"}});
  });
  rig.run_for(1s);
  EXPECT_EQ(faults(), "backbone_updates=2 customer_updates=2 wrong_routes=4");
}

TEST_F(Checker, ReportsAConfigChangeThatNeverTookEffect) {
  rig.shard().config_of(0).requested(1);
  rig.shard().config_of(0).acknowledged(rig.now(), 1);
  EXPECT_EQ(faults(), "wrong_routes=2 config_lost=1");
}

TEST_F(Checker, RecordsAConfigChangeThatALaterOneCoveredOnlyIfItHadTime) {
  for (const auto& [version, wait] : {std::pair(1u, 6s), {2u, 1s}, {3u, 6s}}) {
    rig.shard().config_of(0).requested(version);
    rig.shard().config_of(0).acknowledged(rig.now(), version);
    rig.run_for(wait);
  }
  rig.configure(0, 3);
  rig.run_for(1s);
  EXPECT_EQ(faults(), "");
  ASSERT_EQ(record.skipped_changes.size(), 1);
  EXPECT_EQ(record.skipped_changes[0].version, 1);
}

TEST_F(Checker, DoesNotCallAChangeSkippedWhoseRouteCameBeforeItsPolicy) {
  ConfigWatch& watch = rig.shard().config_of(0);
  for (const ConfigVersion version : {4u, 5u}) {
    watch.requested(version);
    watch.acknowledged(rig.now(), version);
    rig.configure(0, version == 4 ? 0 : 5, [&](nlohmann::json& config) {
      config["static_routes"][0]["prefix"] = marker_prefix(version);
    });
    rig.run_for(6s);
  }
  faults();
  EXPECT_EQ(record.customers[0].config_delay_max / 1s, 6);
  EXPECT_TRUE(record.skipped_changes.empty());
}

TEST_F(Checker, ReportsAConfigChangeThatWasUndoneForAWhile) {
  rig.shard().config_of(0).requested(1);
  rig.shard().config_of(0).acknowledged(rig.now(), 1);
  for (const ConfigVersion version : {1u, 0u, 1u}) {
    rig.configure(0, version);
    rig.run_for(500ms);
  }
  EXPECT_THAT(faults(), HasSubstr("config_lost=1"));
}

TEST_F(Checker, ReportsOtherBytesAtAPositionThatWasSentBefore) {
  tamper_with_one(bgp_on(circuit(0, 0)), [&](const Frame& frame) {
    rig.deliver(frame);
    rig.deliver(frame);
    rig.deliver(forge(frame, frame.segment()->header, Buffer(frame.segment()->payload.size(), 7)));
  });
  EXPECT_EQ(faults(), "stale_accepted=1");
}

TEST_F(Checker, ReportsAConnectionOpenedAgainstALiveOwners) {
  Frame old_owners;
  tamper_with_one(bgp_on(circuit(0, 0)), [&](const Frame& frame) { old_owners = frame; });
  rig.start(0, 0s);
  rig.run_for(2s);
  rig.deliver(old_owners);
  EXPECT_THAT(faults(), HasSubstr("stale_accepted=1"));
}

TEST_F(Checker, ReportsASecondOwnerThatSpeaksAtOnceAndWouldObeyAReset) {
  Frame old_owners;
  tamper_with_one(bgp_on(circuit(0, 0)), [&](const Frame& frame) { old_owners = frame; });
  bool reset = false;
  rig.overhear = [&](const Frame& frame) {
    const auto segment = frame.segment();
    reset = reset || (frame.port.vni == circuit(0, 0) && segment && segment->header.has(tcp::kRst));
  };
  rig.start(0, 0s);
  for (int tries = 0; tries < 8 && !reset; ++tries) {
    rig.run_for(250ms);
    rig.deliver(old_owners);
  }
  EXPECT_THAT(faults(), HasSubstr("stale_accepted=1"));
}

TEST_F(Checker, TakesTheEndOfAClosedConnectionForWhatItIs) {
  Frame keepalive;
  tamper_with_one(bgp_on(circuit(0, 0)), [&](const Frame& frame) { keepalive = frame; });
  rig.start(0, 0s);
  rig.run_for(2s);
  Buffer last_words = copy_of(keepalive.segment()->payload);
  encode_notification(last_words, kHoldTimerExpired);
  rig.deliver(forge(keepalive, keepalive.segment()->header, last_words));
  EXPECT_THAT(faults(), testing::Not(HasSubstr("stale_accepted")));
}

// Without the router's routes, some of its packets follow a shorter prefix to the backbone or the other
// router.
TEST_F(Checker, CallsACoveringRouteMisdeliveryWhileTheSessionStaysUp) {
  rig.configure(0, 0, [](nlohmann::json& config) { config["neighbours"][0].erase("import_policy"); });
  rig.run_for(12s);
  const Figures total = rig.finish().total();
  EXPECT_GT(total.packets_misdelivered, 100);
  EXPECT_EQ(total.packets_detoured, 0);
}

TEST_F(Checker, CallsACoveringRouteADetourIfTheSessionTurnsOutToBeGone) {
  rig.doctor = [&](const Frame& frame) {
    if (frame.port.vni != circuit(0, 0) || !frame.segment()) rig.deliver(frame);
  };
  rig.configure(0, 0, [](nlohmann::json& config) { config["neighbours"][0]["shutdown"] = true; });
  rig.run_for(12s);
  const Figures total = rig.finish().total();
  EXPECT_EQ(total.packets_misdelivered, 0);
  EXPECT_GT(total.packets_detoured, 100);
}

void forward_by_the_first_routes(Rig& rig) {
  rig.doctor = [&rig, first = std::make_shared<const Routes>(rig.plan().customer(0))](Frame frame) {
    const auto packet = wire::parse_ip(*wire::parse_ethernet(frame.bytes));
    if (const auto origin =
            frame.is_data() ? first->look_up({}, shorten(packet->destination)).origin : std::nullopt) {
      frame.port.vni = vni_of(rig.plan().customer(0), origin->peer);
      std::ranges::copy(peer_mac(origin->peer).octets, frame.bytes.begin());
    }
    rig.deliver(frame);
  };
}

TEST(StaleOwner, IsReportedWhenItForwardsByARouteThatIsGone) {
  Rig rig("[{group: a, count: 1, routes: 200, from_backbone: 0}]", "{pps: 4000, churn_per_s: 100}");
  rig.begin();
  forward_by_the_first_routes(rig);
  rig.run_for(5s);
  const Figures total = rig.finish().total();
  EXPECT_GT(total.stale_accepted, 0);
  EXPECT_EQ(total.stale_accepted, total.packets_misdelivered);
}

// Changes that are unread excuse no packet that ignores those which have been read.
TEST(StaleOwner, IsReportedAlsoWhileTheSandboxIsBehindWithReading) {
  for (const bool is_stale : {false, true}) {
    Rig rig("[{group: a, count: 1, routes: 2000, from_backbone: 0}]", "{pps: 4000, churn_per_s: 100}");
    rig.begin();
    rig.shard().flap(0, 0.2, rig.now() + 11s);
    rig.run_for(4s);
    rig.sandboxes_work = false;
    rig.run_for(3s);
    if (is_stale) forward_by_the_first_routes(rig);
    rig.run_for(3s);
    rig.doctor = nullptr;
    rig.sandboxes_work = true;
    rig.run_for(3s);
    const Figures total = rig.finish().total();
    EXPECT_GT(total.route_delay.max, 5s);
    EXPECT_EQ(total.stale_accepted > 0, is_stale);
    EXPECT_EQ(total.stale_accepted, total.packets_misdelivered);
  }
}

// No router is sent these routes, so no peer hears when a change of one takes effect.
class UnheardChanges : public testing::Test {
 protected:
  UnheardChanges() { rig.begin(); }

  Figures after_not_reading_for(Duration span) {
    rig.sandboxes_work = false;
    rig.run_for(span);
    rig.sandboxes_work = true;
    rig.run_for(3s);
    return rig.finish().total();
  }

  Rig rig{"[{group: a, count: 1, routes: 2000, from_backbone: 0.7, full_feeds: 0}]",
          "{pps: 4000, churn_per_s: 60}"};
};

TEST_F(UnheardChanges, ThatASlowSandboxHasYetToReadAreARouteDelayAndNoSecondOwner) {
  const Figures total = after_not_reading_for(7s);
  EXPECT_EQ(total.packets_misdelivered + total.packets_lost + total.stale_accepted, 0);
  EXPECT_GT(total.route_delay.max, 6s);
}

TEST_F(UnheardChanges, ExcuseNoSandboxThatHasStoppedReading) {
  const Figures total = after_not_reading_for(16s);
  EXPECT_GT(total.packets_misdelivered + total.packets_lost, 0);
}

// It is not sent on to another PE if it comes from one whose routes have gone.
TEST(UnreadChanges, LetAPacketFromTheBackbonePassOverTheBackbonesRoutes) {
  Rig rig("[{group: a, count: 40, routes: 300, from_backbone: 0.5, sessions: 6}]",
          "{pps: 50000, churn_per_s: 5000, customer_skew: 0, prefix_skew: 0}");
  rig.begin();
  rig.shard().set_running(rig.now(), {0, Role::reflector, 0}, Running::killed);
  for (int round = 0; round < 8; ++round) {
    rig.sandboxes_work = round % 2 == 0;
    rig.run_for(700ms);
  }
  rig.sandboxes_work = true;
  rig.run_for(3s);
  const Record record = rig.finish();
  EXPECT_EQ(record.total().packets_misdelivered, 0) << evidence_in(record);
}

TEST(UnreadChanges, OfOneLostReflectorLeaveItsRoutesInUse) {
  Rig rig("[{group: a, count: 1, routes: 200, from_backbone: 0.5, full_feeds: 0}]",
          "{pps: 4000, churn_per_s: 400, prefix_skew: 0}");
  rig.begin();
  const Ipv4Address its_switch = underlay_for(1)[0].shards[0].reflectors[0].address;
  rig.loses = [&](const Frame& frame) { return frame.port.via == its_switch && frame.segment(); };
  rig.run_for(1s);
  rig.shard().set_running(rig.now(), {0, Role::reflector, 0}, Running::killed);
  rig.run_for(5s);
  const Record record = rig.finish();
  EXPECT_GT(record.total().packets_detoured, 0);
  EXPECT_EQ(record.total().packets_misdelivered + record.total().stale_accepted, 0) << evidence_in(record);
}

// With so little churn, the next acknowledgement after a change is that of a keepalive.
TEST(UnreadChanges, AreNoMisdeliveryIfOnlyALaterAcknowledgementShowsThemUnread) {
  Rig rig("[{group: a, count: 10, routes: 400, from_backbone: 0.5, full_feeds: 0, sessions: 4, hold_s: 9}]",
          "{pps: 20000, churn_per_s: 3, customer_skew: 0, prefix_skew: 0}");
  rig.begin();
  rig.sandboxes_work = false;
  rig.run_for(8s);
  rig.sandboxes_work = true;
  rig.run_for(1s);
  const Record record = rig.finish();
  EXPECT_GT(record.total().packets_detoured, 0);
  EXPECT_EQ(record.total().packets_misdelivered, 0) << evidence_in(record);
}

TEST(UnreadChanges, PutOffOnlyWhatAFreshAcknowledgementShowsUnread) {
  Rig rig("[{group: a, count: 1, routes: 200}]");
  Routes routes(rig.plan().customer(0));
  UnreadChanges unread;
  const Time start = rig.now();
  for (const RouteIndex route : {0, 1}) {
    routes.change(start, route, routes.state_of(route).gone(), true);
    unread.add(start, route);
    unread.on_written(50, true);
  }
  unread.look(start + 1s, 0, 50, routes);
  unread.look(start + 2s, 0, 50, routes);
  EXPECT_EQ(routes.last_change(0)->settled, start + kUnobserved);
  EXPECT_EQ(routes.last_change(1)->settled, start + 1s + kUnobserved);
}

TEST(UnreadChanges, OfASandboxThatIsFarBehindAreDueWhenSeenReadOrWhenItReadsNoMore) {
  Rig rig("[{group: a, count: 1, routes: 200}]");
  Routes routes(rig.plan().customer(0));
  UnreadChanges unread;
  const Time start = rig.now();
  for (const RouteIndex route : {0, 1}) {
    routes.change(start, route, routes.state_of(route).gone(), true);
    unread.add(start, route);
    unread.on_written(50, true);
  }
  unread.look(start + 3s, 0, 100, routes);
  EXPECT_TRUE(routes.last_change(0)->under_way(start + 6s));
  unread.on_written(19, false);
  unread.look(start + 7s, 0, 69, routes);
  EXPECT_FALSE(routes.last_change(0)->under_way(start + 7100ms));
  EXPECT_TRUE(routes.last_change(1)->under_way(start + 17s));
  EXPECT_FALSE(routes.last_change(1)->under_way(start + 18s));
}

TEST(UnreadChanges, AreDueAfter120SecondsThoughTheSandboxReadsOn) {
  Rig rig("[{group: a, count: 1, routes: 200}]");
  Routes routes(rig.plan().customer(0));
  UnreadChanges unread;
  const Time start = rig.now();
  unread.on_written(100'000, false);
  routes.change(start, 0, routes.state_of(0).gone(), true);
  unread.add(start, 0);
  unread.on_written(50, true);
  for (size_t second = 1; second < 200; ++second) {
    unread.on_written(100, false);
    unread.look(start + second * 1s, 0, 100'050, routes);
    EXPECT_EQ(routes.last_change(0)->under_way(start + second * 1s), second < 120) << second;
  }
}

TEST(UnreadChanges, KeepARouteAsItIsWhileOneReflectorsCopyLags) {
  Rig rig("[{group: a, count: 1, routes: 200}]");
  Routes routes(rig.plan().customer(0));
  const Time start = rig.now();
  routes.change(start, 0, routes.state_of(0).gone(), true);
  routes.await(0);
  routes.stop_awaiting(start, 0, /*heard=*/true);
  routes.note_unread(start + 3s, 0);
  EXPECT_FALSE(routes.last_change(0)->under_way(start + 3s));
  EXPECT_FALSE(routes.may_change(start + 4s, 0));
  EXPECT_TRUE(routes.may_change(start + 6s, 0));
}

TEST(LatePacket, IsLostAndNotMisdeliveredIfItsRouteChangedMeanwhile) {
  struct : Witness {
    [[nodiscard]] bool overtaken(const SentPacket& packet, Time until) const override {
      return until > packet.at + 2100ms;
    }
    [[nodiscard]] bool changes_lead_to(const SentPacket&, Exit) const override { return true; }
    [[nodiscard]] std::vector<Detour> detours_of(const SentPacket&, Exit) const override { return {}; }
    [[nodiscard]] bool lapsed(const SentPacket&, Exit) const override { return false; }
    [[nodiscard]] bool is_lapse_in_doubt(const SentPacket&) const override { return false; }
    [[nodiscard]] std::string describe_routes(const SentPacket&) const override { return ""; }
  } witness;
  Rig rig("[{group: a, count: 1, routes: 200}]");
  Recorder recorder(rig.plan());
  recorder.start(rig.now());
  Ledger ledger(rig.plan(), witness, recorder);
  for (const Duration delay : {2050ms, 2200ms}) {
    const uint64_t number = ledger.sent({.at = rig.now(), .exit = {0, 2}});
    ledger.arrived(rig.now() + delay, {.exit = {0, 3}, .number = number});
  }
  ledger.close(kNever);
  const Figures total = recorder.take().total();
  EXPECT_EQ(total.packets_lost, 2);
  EXPECT_EQ(total.packets_misdelivered, 1);
}

// Of ten routers, each packet is handed to one that has no route for it at all.
// The parameter is for how long packets are taken. The first change comes after 10 ms.
class ChangedRoutes : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(BeforeAndWhileTheyChange, ChangedRoutes, testing::Values(9, 200));

TEST_P(ChangedRoutes, ExcuseNoExitThatTheyCouldNotHaveLedTo) {
  const Duration taken_for = GetParam() * 1ms;
  Rig rig("[{group: a, count: 1, routes: 100, from_backbone: 0, sessions: 12}]",
          "{pps: 4000, churn_per_s: 100}");
  rig.begin();
  const CustomerPlan& plan = rig.plan().customer(0);
  const Table table(plan);
  std::vector<Frame> held;
  rig.doctor = [&](const Frame& frame) { frame.is_data() ? held.push_back(frame) : rig.deliver(frame); };
  rig.run_for(taken_for);
  rig.doctor = nullptr;
  rig.run_for(kOvertaking - taken_for - 1ms);
  for (Frame& frame : held) {
    std::set<PeerIndex> origins;
    table.covering(shorten(wire::parse_ip(*wire::parse_ethernet(frame.bytes))->destination),
                   [&](RouteIndex route) {
                     origins.insert(table.set_of(route).origin.peer);
                     return false;
                   });
    PeerIndex stranger = kReflectors;
    while (origins.contains(stranger) || vni_of(plan, stranger) == frame.port.vni) ++stranger;
    frame.port.vni = vni_of(plan, stranger);
    std::ranges::copy(peer_mac(stranger).octets, frame.bytes.begin());
    rig.deliver(frame);
  }
  EXPECT_GT(held.size(), 30);
  EXPECT_EQ(rig.finish().total().packets_misdelivered, held.size());
}

// As behind an overloaded gate: the routers are not heard, and hear late keepalives but no NOTIFICATION.
TEST(UnheardRouters, LoseTheirRoutesWithoutAMisdeliveryThoughTheyNoticeLate) {
  constexpr size_t kKeepaliveBytes = 19;
  Rig rig("[{group: a, count: 1, routes: 4000, from_backbone: 0.5, sessions: 30, hold_s: 9}]");
  rig.begin();
  const Time start = rig.now();
  const auto is_routers = [](const Frame& frame) { return frame.port.vni != kCoreVni && frame.segment(); };
  rig.loses = is_routers;
  std::deque<std::pair<Time, Frame>> late;
  rig.doctor = [&](const Frame& frame) {
    if (!is_routers(frame)) return rig.deliver(frame);
    const size_t bytes = frame.segment()->payload.size();
    if (bytes != 0 && bytes % kKeepaliveBytes == 0) late.emplace_back(rig.now() + (rig.now() - start), frame);
  };
  while (rig.now() < start + 30s) {
    rig.run_for(10ms);
    for (; !late.empty() && late.front().first <= rig.now(); late.pop_front())
      rig.deliver(late.front().second);
  }
  const Record record = rig.finish();
  EXPECT_GT(record.total().packets_detoured, 0);
  EXPECT_EQ(record.total().packets_misdelivered, 0) << evidence_in(record);
}

// A reset's withdrawals reach a reflector late, when the router is back and has withdrawn some of those
// routes itself. The sandbox has yet to read that, and rightly forwards by them.
TEST(UnheardRouters, AreNotTakenForHeardByTheLateWithdrawalsOfTheirReset) {
  Rig rig("[{group: a, count: 1, routes: 200, from_backbone: 0, full_feeds: 0}]",
          "{pps: 4000, churn_per_s: 100}");
  rig.begin();
  std::vector<Frame> late;
  rig.doctor = [&](const Frame& frame) {
    frame.port.vni == kCoreVni&& frame.segment() ? late.push_back(frame) : rig.deliver(frame);
  };
  const uint64_t sessions = rig.shard().progress().established;
  rig.configure(0, 0, [](nlohmann::json& config) { config["neighbours"][0]["shutdown"] = true; });
  rig.run_for(100ms);
  // One reflector gets them at once, and then lacks the routes. So the reset is not over when the router is
  // back.
  std::vector<Frame> withdrawals;
  for (const Frame& frame : std::exchange(late, {})) {
    const bool is_prompt = wire::parse_ethernet(frame.bytes).value().destination == peer_mac(0);
    is_prompt ? rig.deliver(frame) : withdrawals.push_back(frame);
  }
  rig.configure(0, 0);
  for (int i = 0; i < 300 && rig.shard().progress().established < sessions; ++i) rig.run_for(10ms);
  ASSERT_EQ(rig.shard().progress().established, sessions);
  rig.run_for(50ms);
  rig.loses = [](const Frame& frame) { return frame.port.vni != kCoreVni && frame.segment(); };
  rig.run_for(300ms);
  for (const Frame& frame : withdrawals) rig.deliver(frame);
  rig.run_for(500ms);
  rig.doctor = nullptr;
  rig.loses = nullptr;
  for (const Frame& frame : late) rig.deliver(frame);
  rig.run_for(5s);
  const Record record = rig.finish();
  EXPECT_EQ(record.total().packets_misdelivered, 0) << evidence_in(record);
}

// The sandbox hears its routers all along, but for a hold time they get no acknowledgement.
TEST(UnheardRouters, ExcuseNoWrongExitIfTheirSessionsSurvive) {
  Rig rig("[{group: a, count: 1, routes: 4000, from_backbone: 0, sessions: 4, hold_s: 9}]");
  rig.begin();
  const CustomerPlan& plan = rig.plan().customer(0);
  const Table table(plan);
  const Time start = rig.now();
  std::deque<std::pair<Time, Frame>> late;
  uint64_t diverted = 0;
  rig.doctor = [&](Frame frame) {
    const Duration age = rig.now() - start;
    if (frame.port.vni != kCoreVni && frame.segment())
      return late.push_back({std::min(rig.now() + age, start + 22s), frame});
    if (frame.is_data() && age > 20s && age < 21s) {
      table.covering(shorten(wire::parse_ip(*wire::parse_ethernet(frame.bytes))->destination),
                     [&](RouteIndex route) {
                       const AttributeSet set = table.set_of(route);
                       const PeerIndex other = set.origin.peer;
                       if (!table.import_policy().accepts(set.tag) || vni_of(plan, other) == frame.port.vni)
                         return false;
                       frame.port.vni = vni_of(plan, other);
                       std::ranges::copy(peer_mac(other).octets, frame.bytes.begin());
                       ++diverted;
                       return true;
                     });
    }
    rig.deliver(frame);
  };
  while (rig.now() < start + 55s) {
    rig.run_for(10ms);
    for (; !late.empty() && late.front().first <= rig.now(); late.pop_front())
      rig.deliver(late.front().second);
  }
  const Figures total = rig.finish().total();
  EXPECT_EQ(total.session_resets, 0);
  EXPECT_GT(diverted, 0);
  EXPECT_EQ(total.packets_misdelivered, diverted);
}

TEST(GateWatch, GivesAReplacedGateOneSecondHoweverOftenGatesChange) {
  constexpr Endpoint kFirst{{1}, 4789};
  constexpr Endpoint kSecond{{2}, 4789};
  GateWatch watch;
  Time now{1h};
  const auto speak = [&](std::initializer_list<Endpoint> nodes, Duration time) {
    uint32_t late = 0;
    for (const Time end = now + time; now < end; now += 100ms) {
      for (const Endpoint node : nodes) late += watch.on_frame(now, node).frames;
    }
    return late;
  };
  EXPECT_EQ(speak({kFirst}, 2s), 0);
  watch.on_announcement(now, kSecond);
  EXPECT_EQ(speak({kSecond, kFirst}, 300ms), 0);
  watch.on_announcement(now, kFirst);
  EXPECT_EQ(speak({kFirst}, 3s), 0);
  watch.on_announcement(now, kSecond);
  EXPECT_EQ(speak({kSecond, kFirst}, 1500ms), 4);
}

TEST(GateWatch, DatesAVisitorsFramesByWhenTheyCame) {
  constexpr Endpoint kGate{{1}, 4789};
  constexpr Endpoint kVisitor{{2}, 4789};
  GateWatch watch;
  const Time woke{1h};
  watch.on_frame(woke, kGate);
  watch.on_frame(woke + 1ms, kVisitor);
  watch.on_frame(woke + 700ms, kVisitor);
  watch.on_frame(woke + 800ms, kGate);
  const GateWatch::Late late = watch.on_frame(woke + 1100ms, kGate);
  EXPECT_EQ(late.frames, 2);
  EXPECT_EQ(late.first, woke + 1ms);
  EXPECT_EQ(late.last, woke + 700ms);
}

TEST_F(Checker, TellsAChangeOfGateFromLateFrames) {
  constexpr Endpoint kSuccessor{{0x7f000102}, 4789};
  Endpoint replaced;
  bool wakes = false;
  rig.doctor = [&](Frame frame) {
    replaced = std::exchange(frame.gate, std::exchange(wakes, false) ? replaced : kSuccessor);
    rig.deliver(frame);
  };
  rig.run_for(3s);
  wakes = true;
  rig.run_for(2s);
  EXPECT_EQ(faults(), "late_frames=1");
  ASSERT_EQ(record.late_frames.size(), 1);
  EXPECT_EQ(record.late_frames.begin()->second, 1);
}

}  // namespace
}  // namespace perch::lab
