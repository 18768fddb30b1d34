// A host behind a gate of release 0.2.1, which keeps data frames and sends their heads.

#include <gmock/gmock.h>

#include "../forwarding/frames.h"
#include "gate_and_host.h"
#include "wire/head.h"

namespace perch::node {
namespace {

using testing::ElementsAre;
using Kind = wire::RecordKind;
using Answer = std::pair<Kind, uint32_t>;  // and the ticket that it names

class EarlierGate : public testing::Test {
 protected:
  EarlierGate() {
    for (int round = 0; round < 20; ++round) site_.run_round();
  }

  std::vector<Answer> answers_to(uint32_t ticket, uint8_t series, size_t withheld_bytes) {
    const Bytes start = Bytes(packet_.bytes).first(packet_.bytes.size() - withheld_bytes);
    Buffer record(wire::RecordHeader::kBytes + wire::Head::kBytes + start.size());
    Writer out(record);
    Writer payload(wire::write(out, {Kind::head, GateAndHost::kCustomer, Epoch{2}, packet_.port},
                               wire::Head::kBytes + start.size()));
    wire::write(payload,
                wire::Head{wire::Ticket{ticket}, series, static_cast<uint16_t>(packet_.bytes.size())});
    payload.bytes(start);
    site_.host.deliver(site_.host.bundle_from(GateAndHost::kGate.incarnation, record));
    site_.host.network.time += 4ms;
    site_.host.node->poll();

    std::vector<Answer> answers;
    for (const Wiretap::Sent& sent : std::exchange(site_.host.network.sent, {})) {
      Reader in(sent.bytes);
      if (sent.to != GateAndHost::kGate.endpoint || !wire::read_fabric_header(in)) continue;
      for (wire::Record each; wire::has_entries(in) && wire::read_record(in, each);) {
        const Kind kind = each.header.kind;
        if (kind == Kind::splice || kind == Kind::sequel || kind == Kind::refusal || kind == Kind::verdict)
          answers.emplace_back(kind, Reader(each.payload.subspan(kind == Kind::verdict ? 1 : 0)).u32());
      }
    }
    return answers;
  }

 private:
  GateAndHost site_{/*host_owns=*/true};
  // Its source is a martian, so all that comes of it is a verdict.
  const test::Sent packet_ =
      test::frame_of({{Vni{2}, {9}}, test::mac(0x99), MacAddress{{2}}}, test::udp({"127.0.0.1", "10.7.0.1"}));
};

TEST_F(EarlierGate, IsAskedForTheWholeFrameAndForAllThatFollowIt) {
  EXPECT_THAT(answers_to(1, 0, 4), ElementsAre(Answer{Kind::refusal, 1}));
  EXPECT_THAT(answers_to(2, 0, 0), ElementsAre(Answer{Kind::refusal, 2}));
  EXPECT_THAT(answers_to(3, 1, 0), ElementsAre(Answer{Kind::verdict, 3}));
}

}  // namespace
}  // namespace perch::node
