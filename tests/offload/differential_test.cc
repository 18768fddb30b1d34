// Runs the cases of tests/fib's differential fuzzer through the kernel too. That fuzzer holds user space to
// the sandbox's full path, and this holds the kernel to user space. PERCH_FUZZ_SEEDS=N runs more of it.

#include "../fib/differential.h"

#include <numeric>

#include <bpf/bpf.h>
#include <gtest/gtest.h>
#include <linux/pkt_cls.h>

#include "offload/gate_program.h"
#include "runtime/system.h"

namespace perch::offload {
namespace {

using fib::Verdict;

constexpr Endpoint kGate{{0xc6120002}, 4789};
constexpr uint16_t kFirstFlowPort = 50000;
constexpr MacAddress kGateMac = test::mac(0xe1);
constexpr MacAddress kRouterMac = test::mac(0xe2);

Buffer vxlan_frame(const wire::Hop& hop, Endpoint from, Endpoint to, uint8_t traffic_class, Vni vni,
                   Bytes inner, uint16_t identification = 0) {
  Buffer datagram(wire::kUdpHeaderBytes + 8 + inner.size());
  Writer out(datagram);
  wire::write_udp(out, from.port, to.port, 8 + inner.size());
  out.u64(uint64_t{8} << 56 | vni_of(vni) << 8);
  out.bytes(inner);
  const wire::IpHeader header{IpAddress::from(from.address),
                              IpAddress::from(to.address),
                              wire::Protocol::udp,
                              64,
                              traffic_class,
                              identification,
                              /*fragmentation=*/0};
  return test::frame_of(hop, test::packet_of(header, datagram)).bytes;
}

// The circuit by which a classified packet would leave, or zero.
fib::Ref exit_of(fib::Memory memory, const auto& frame, fib::Packet packet) {
  if (admit(memory, frame, packet) != Verdict::undecided) return 0;
  packet.route = longest_match(memory, routes_of(memory, packet), packet.destination, fib::kKeyBits);
  choose_hop(memory, packet);
  return packet.hop.ref() != 0 ? memory.at<fib::Adjacency>(packet.hop.ref()).circuit : 0;
}

class KernelAndUserSpace : public testing::TestWithParam<Hook> {
 protected:
  void SetUp() override {
    if (!ebpf::Object::is_permitted()) GTEST_SKIP() << "kernel programs need root";
    std::vector<uint16_t> ports(Uplink::kFlowPorts);
    std::iota(ports.begin(), ports.end(), kFirstFlowPort);
    program_ = *GateProgram::load(GetParam(), {kGate, ports, size_t{kLeastTableMegabytes} << 20});
    program_->uplink().mac = ebpf::as_word(kGateMac);
  }

  void add_switch(Endpoint its_switch) {
    NextHop& slot = program_->uplink().next_hops[Uplink::first_slot(its_switch.address.value)];
    slot.switch_address = its_switch.address.value;
    std::ranges::fill(slot.mtu_and_mac, uint64_t{UINT16_MAX} << 48 | ebpf::as_word(kRouterMac));
  }

  std::pair<Verdict, Buffer> run_in_kernel(const Buffer& frame) {
    Buffer result(frame.size() + fib::kTunnelBytes);
    bpf_test_run_opts run;
    ebpf::clear_options(run);
    run.data_in = frame.data();
    run.data_size_in = frame.size();
    run.data_out = result.data();
    run.data_size_out = result.size();
    EXPECT_EQ(bpf_prog_test_run_opts(program_->object().program(), &run), 0);
    result.resize(run.data_size_out);
    const bool is_xdp = GetParam() == Hook::xdp;
    if (run.retval == (is_xdp ? uint32_t{XDP_TX} : TC_ACT_OK)) return {Verdict::send, result};
    if (run.retval == (is_xdp ? uint32_t{XDP_DROP} : TC_ACT_SHOT)) return {Verdict::drop, {}};
    return {Verdict::punt, result};
  }

  void compare(fib::Memory memory, const test::Sent& frame, uint8_t outer_class) {
    constexpr size_t kLongestInATestRun = 3000;  // the kernel makes its socket buffer of one page
    if (GetParam() == Hook::tc && frame.bytes.size() > kLongestInATestRun) return;
    const Buffer received = vxlan_frame({{}, kRouterMac, kGateMac}, {frame.port.via, 1}, kGate, outer_class,
                                        frame.port.vni, frame.bytes);

    struct WithoutChecksums : fib::UserFrame {
      static bool has_sound_udp_checksum(uint32_t /*ip_at*/, uint32_t /*udp_bytes*/) { return false; }
    };
    fib::Packet packet{.now = runtime::monotonic_now().time_since_epoch().count(),
                       .vni = raw(frame.port.vni),
                       .via = frame.port.via.value,
                       .frame_bytes = static_cast<uint32_t>(frame.bytes.size()),
                       .stage = fib::Stage::kernel,
                       .outer_class = outer_class};
    fib::Packet routed = packet;
    const WithoutChecksums bytes{{frame.bytes}};
    read_tags(bytes, routed);
    classify(memory, bytes, routed);
    auto& circuit = memory.at<fib::CircuitRecord>(routed.in);
    auto& vrf = memory.at<fib::VrfRecord>(routed.in != 0 ? circuit.vrf : 0);
    auto& exit = memory.at<fib::CircuitRecord>(exit_of(memory, bytes, routed));
    const auto refund_policers = [&, before = std::tuple(circuit, vrf, exit)] {
      std::tie(circuit, vrf, exit) = before;
    };

    const auto outcome = run_in_kernel(received);
    refund_policers();
    const Verdict verdict = decide(memory, bytes, packet);
    refund_policers();
    ++verdicts_[verdict];
    if (packet.route.value != 0) {  // which the kernel may have left in the route cache
      EXPECT_EQ(packet.route.value,
                longest_match(memory, routes_of(memory, packet), packet.destination, fib::kKeyBits).value);
    }
    constexpr size_t kIdentificationAt = wire::kEthernetHeaderBytes + 4;  // which is random
    const Buffer expected =
        verdict == Verdict::send
            ? sent_frame(frame, packet, load_be<uint16_t>(&outcome.second.at(kIdentificationAt)))
        : verdict == Verdict::punt ? received
                                   : Buffer{};
    EXPECT_EQ(outcome, std::pair(verdict, expected)) << fmt::format("{:02x}", fmt::join(received, ""));
  }

  static Buffer sent_frame(const test::Sent& received, const fib::Packet& packet, uint16_t identification) {
    Buffer inner(sent_frame_bytes(packet));
    write_sent_frame({received.bytes}, packet, inner);
    const auto hash = io::outer_flow_hash(Vni{packet.out_vni}, inner);
    const uint8_t flow = hash ? Datagram::flow_port_for(*hash) : 0;
    const Endpoint from{kGate.address,
                        static_cast<uint16_t>(flow == 0 ? kGate.port : kFirstFlowPort + flow - 1)};
    return vxlan_frame({{}, kGateMac, kRouterMac}, from, {{packet.switch_address}, packet.switch_port},
                       io::outer_traffic_class(inner), Vni{packet.out_vni},
                       wire::with_tags(inner, Vni{packet.out_vni}, io::outer_traffic_class(inner)),
                       identification);
  }

  std::unique_ptr<GateProgram> program_;
  std::map<Verdict, size_t> verdicts_;
};
INSTANTIATE_TEST_SUITE_P(, KernelAndUserSpace, testing::Values(Hook::xdp, Hook::tc),
                         [](const auto& each) { return std::string(name_of(each.param)); });

TEST_P(KernelAndUserSpace, SendTheSameBytesAndLeaveWhatTheyPuntUntouched) {
  const char* seeds = std::getenv("PERCH_FUZZ_SEEDS");
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 100) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Buffer input(20'000);
    std::ranges::generate(input, [random = Random{seed}]() mutable { return random.next(); });
    std::memset(program_->tables().data(), 0, program_->tables().size());
    fib::Fib tables(program_->tables(), program_->lanes(), [this](Endpoint each) { add_switch(each); });
    fib::Differential differential(input, &tables);
    differential.on_frame = [&](const test::Sent& frame, uint8_t outer_class) {
      compare(tables.memory(), frame, outer_class);
    };
    EXPECT_EQ(differential.run(), "");
  }
  for (const Verdict verdict : {Verdict::send, Verdict::drop, Verdict::punt})
    EXPECT_GT(verdicts_[verdict], 100U);
}

}  // namespace
}  // namespace perch::offload
