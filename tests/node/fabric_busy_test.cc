// A peer whose deputy says that it is busy.

#include "fabric_fixture.h"

namespace perch::node {
namespace {

using ownership::Liveness;

class BusyPeer : public FabricTest {
 protected:
  BusyPeer() { gate.fabric.doubt_busy_peers(); }

  Buffer notice() {
    Buffer bytes;
    host.network.notices->write(host.network.time,
                                [&](const Datagram& datagram) { bytes = copy_of(datagram.bytes); });
    return bytes;
  }

  // The host's own thread does not run. Returns the worst that the gate has thought of it.
  Liveness stall_for(Duration span, const std::function<Buffer()>& say) {
    Liveness worst = Liveness::up;
    for (Duration done{}; done < span; done += 1ms) {
      host.network.time = gate.network.time += 1ms;
      if (done % runtime::BusyNotices::kInterval == 15ms)
        gate.fabric.receive(gate.network.time, {host.self.endpoint, say()});
      gate.poll();
      worst = std::max(worst, host_liveness());
    }
    return worst;
  }

  Liveness be_busy_for(Duration span) {
    return stall_for(span, [this] { return notice(); });
  }
};

TEST_F(BusyPeer, IsDoubtedButNotReplaced) {
  const uint64_t probes = gate.network.streams;
  EXPECT_EQ(be_busy_for(2s), Liveness::doubted);
  EXPECT_LT(gate.fabric.observed_silence(host.self.incarnation), ownership::promote_after(Duration{}));
  EXPECT_EQ(gate.network.streams, probes);
  run_for(30ms);
  EXPECT_EQ(host_liveness(), Liveness::up);
}

TEST_F(BusyPeer, IsUpForAHost) {
  const Watch its_gate = host.fabric.watch(gate.self);
  run_for(50ms);
  for (Duration done{}; done < 2s; done += 1ms) {
    host.network.time += 1ms;
    if (done % runtime::BusyNotices::kInterval == 15ms) {
      gate.network.notices->write(gate.network.time, [&](const Datagram& datagram) {
        host.fabric.receive(host.network.time, {gate.self.endpoint, datagram.bytes});
      });
    }
    host.poll();
    ASSERT_EQ(host.fabric.liveness(gate.self.incarnation), Liveness::up);
  }
}

TEST_F(BusyPeer, ThatMakesProgressInOneLongRoundNeedsNoDeputy) {
  const Watch its_gate = host.fabric.watch(gate.self);
  run_for(50ms);
  for (Duration done{}; done < 500ms; done += 1ms) {
    host.network.time = gate.network.time += 1ms;
    gate.fabric.note_progress(gate.network.time);
    host.hear(gate);
    host.poll();
    ASSERT_EQ(host.fabric.liveness(gate.self.incarnation), Liveness::up);
  }
}

TEST_F(BusyPeer, IsSentFewRepeatsOfASignalUntilItHasCaughtUp) {
  const auto copies_sent = [&](CustomerId customer) {
    gate.network.sent.clear();
    gate.fabric.send(host.self, customer, ownership::Ready{});
    gate.fabric.flush();
    return gate.network.sent.size();
  };
  size_t copies = 0;
  for (int repeat = 0; repeat < 50; ++repeat) {
    be_busy_for(20ms);
    copies += copies_sent(CustomerId{1});
  }
  EXPECT_EQ(copies, 10U);
  EXPECT_EQ(copies_sent(CustomerId{2}), 1U);
  run_for(30ms);
  EXPECT_EQ(copies_sent(CustomerId{1}) + copies_sent(CustomerId{1}), 2U);
}

TEST_F(BusyPeer, IsSilentSoonAfterItsLastNotice) {
  be_busy_for(500ms);
  run_for(ownership::kFailOverAfterFalseAlarm, true, false);
  EXPECT_EQ(host_liveness(), Liveness::silent);
}

TEST_F(BusyPeer, IsGivenNoLongerThanOthersOnceItHasCaughtUp) {
  be_busy_for(500ms);
  run_for(30ms);
  run_for(ownership::kFailOverAfter + 1ms, true, false);
  EXPECT_EQ(host_liveness(), Liveness::silent);
}

TEST_F(BusyPeer, IsNotExcusedForEver) { EXPECT_EQ(be_busy_for(5s), Liveness::long_down); }

TEST_F(BusyPeer, IsNotExcusedByANoticeThatIsReplayedOrForged) {
  Buffer bytes = notice();
  EXPECT_EQ(stall_for(600ms, [&] { return bytes; }), Liveness::down);
  run_for(50ms);
  const auto forge = [&] {
    ++bytes[wire::FabricHeader::kSequenceAt + 7];
    return bytes;
  };
  EXPECT_EQ(stall_for(600ms, forge), Liveness::down);
}

TEST_F(BusyPeer, IsNotBlamedForTheTimeThatItsBundlesLayInOurSocket) {
  std::deque<std::vector<Wiretap::Sent>> socket;
  for (Duration done{}; done < 2s; done += 1ms) {
    host.network.time = gate.network.time += 1ms;
    gate.poll();
    host.hear(gate);
    host.poll();
    socket.push_back(std::exchange(host.network.sent, {}));
    if (done % 2ms == 0ms) continue;  // the gate reads half as fast as it should
    gate.network.present_load.fabric_wait = socket.size() * 1ms;
    for (const auto& sent : socket.front())
      gate.fabric.receive(gate.network.time, {host.self.endpoint, sent.bytes});
    socket.pop_front();
    ASSERT_LE(host_liveness(), Liveness::doubted);
  }
}

TEST_F(BusyPeer, ThatIsStuckNamesItsCustomerAndIsNotExcused) {
  host.fabric.name_customers_that_hang([] { return CustomerId{7}; });
  const auto stuck = [&] {
    Buffer bytes;
    host.network.notices->write_if_stuck([&](const Datagram& datagram) { bytes = copy_of(datagram.bytes); });
    return bytes;
  };
  const Buffer bytes = stuck();
  const auto bundle = gate.fabric.receive(gate.network.time, {host.self.endpoint, bytes});
  ASSERT_TRUE(bundle);
  Reader in(bundle->records);
  wire::Record record;
  ASSERT_TRUE(wire::read_record(in, record));
  EXPECT_EQ(record.header.kind, wire::RecordKind::stuck);
  EXPECT_EQ(record.header.customer, CustomerId{7});
  EXPECT_FALSE(gate.fabric.receive(gate.network.time, {host.self.endpoint, bytes})) << "replayed";
  EXPECT_EQ(stall_for(600ms, stuck), Liveness::down);
}

TEST_F(BusyPeer, ThatHasYetToBeMetIsNotBlamedForOurBacklog) {
  const Watch stranger = gate.fabric.watch({"stranger", Incarnation{3}, {{3}, 7400}});
  gate.network.present_load.fabric_wait = 300ms;
  run_for(1s);
  EXPECT_EQ(gate.fabric.liveness(stranger->incarnation()), Liveness::doubted);
  gate.network.present_load.fabric_wait = {};
  run_for(ownership::kDownAfter);
  EXPECT_EQ(gate.fabric.liveness(stranger->incarnation()), Liveness::down);
}

TEST_F(BusyPeer, MeetsACrowdOverSeveralRoundsHoweverLongEachTakes) {
  std::deque<End> crowd;
  std::vector<Watch> watches;
  for (uint32_t number = 10; number < 22; ++number)
    watches.push_back(crowd.emplace_back(number, number, NodeRole::host).fabric.watch(gate.self));
  for (const size_t met : {4, 8, 12}) {
    gate.network.sent.clear();
    for (End& end : crowd) {
      end.network.time = gate.network.time += 20ms;
      end.poll();
      gate.hear(end);
    }
    EXPECT_EQ(gate.network.sent.size(), met);
    gate.poll();
  }
}

TEST_F(BusyPeer, TellsANodeFromItsFirstRoundHoweverOftenThatHasRestarted) {
  for (uint64_t incarnation = 10; incarnation < 100; ++incarnation) {
    host.network.time += 11s;
    host.poll();  // which forgets the last one
    const Watch its_gate = host.fabric.watch({"node", Incarnation{incarnation}, gate.self.endpoint});
    host.poll();
    bool is_told = false;
    host.network.notices->write(host.network.time, [&](const Datagram& datagram) {
      Reader in(datagram.bytes);
      is_told |= wire::read_fabric_header(in).value().to == its_gate->incarnation();
    });
    ASSERT_TRUE(is_told) << incarnation;
  }
}

TEST_F(BusyPeer, DoesNotConcernThoseWhoWatchAnother) {
  const Watch other = gate.fabric.watch({"other", Incarnation{3}, {{3}, 7400}});
  run_for(2s);
  gate.fabric.take_change();
  be_busy_for(100ms);
  ASSERT_TRUE(gate.fabric.take_change());
  EXPECT_TRUE(gate.fabric.has_changed(*watch));
  EXPECT_FALSE(gate.fabric.has_changed(*other));
}

}  // namespace
}  // namespace perch::node
