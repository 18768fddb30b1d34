// A gate is replaced while it hears nothing, and the owner that could have told it so ends meanwhile.

#include <gmock/gmock.h>

#include "base/archive.h"
#include "bundles.h"
#include "fib/stream.h"
#include "site_fixture.h"
#include "wire/fabric.h"

namespace perch::sim {
namespace {

class GateBackAfterItsOwnerEnded : public SiteTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_customers();
    gate = &holder_of("gate");
    owner = &holder_of("owner");
    for (const Machine* other : site.all()) underlay.cut(other->address(), gate->address());
    timeline.run_for(1s);
    owner->power_off();
    timeline.run_for(5s);
    owner->start();
    timeline.run_for(GetParam() * 1s);
    for (const Machine* other : site.all()) underlay.mend(other->address(), gate->address());
    ASSERT_TRUE(settles()) << admin.complaint();
    ASSERT_EQ(&holder_of("standby"), gate);
  }

  Machine& holder_of(const char* role) {
    return **std::ranges::find(site.all(), call("GET", customer)[role].get<std::string>(), &Machine::name);
  }

  Machine* gate = nullptr;
  Machine* owner = nullptr;
};

TEST_P(GateBackAfterItsOwnerEnded, AsksNothingMoreOfThatOwner) {
  int answers = 0;
  owner->set_tap([&](const Machine& /*owner*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::fabric || !sent) return;
    Reader in(datagram.bytes);
    answers += wire::read_fabric_header(in).value().kind == wire::BundleKind::gone ? 1 : 0;
  });
  timeline.run_for(5s);
  owner->set_tap({});
  EXPECT_EQ(answers, 0);
}

TEST_P(GateBackAfterItsOwnerEnded, TakesTheTableOfWhichItIsTheStandby) {
  const Machine& next_owner = holder_of("owner");
  std::set<size_t> heard;
  gate->set_tap([&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::fabric || sent || datagram.peer.address != next_owner.address()) return;
    for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
      if (record.header.kind == wire::RecordKind::table && raw(record.header.customer) == 1)
        heard.insert(load<fib::Message>(record.payload).value().body.index());
    });
  });
  timeline.run_for(5s);
  gate->set_tap({});
  EXPECT_THAT(heard, testing::ElementsAre(fib::Message{.body = fib::Chunk{}}.body.index()));
}

// In the longer cut, its last routes expire.
INSTANTIATE_TEST_SUITE_P(CutForSeconds, GateBackAfterItsOwnerEnded, testing::Values(5, 120));

}  // namespace
}  // namespace perch::sim
