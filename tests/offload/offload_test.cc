// The kernel programs on real devices, in network namespaces of the test's own.

#include "offload/offload.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <net/if.h>
#include <poll.h>

#include "../fib/gate.h"
#include "runtime/system.h"
#include "runtime/udp_socket.h"

namespace perch::ebpf {
Bytes gate_object();
}

namespace perch::offload {
namespace {

using runtime::Descriptor;
using runtime::UdpSocket;
using testing::HasSubstr;

constexpr Endpoint kGate{{0xc6120002}, 4789};    // 198.18.0.2
constexpr Endpoint kSwitch{{0xc6120901}, 4789};  // 198.18.9.1, behind the router 198.18.0.1
constexpr size_t kVxlanBytes = 8;

GateProgram::Settings settings_for(Endpoint node) {
  return {node, std::vector<uint16_t>(Uplink::kFlowPorts, 50000), size_t{kLeastTableMegabytes} << 20};
}

Buffer in_vxlan(const test::Sent& frame) {
  Buffer datagram(kVxlanBytes);
  store_be(datagram.data(), uint64_t{8} << 56 | raw(frame.port.vni) << 8);
  datagram.insert(datagram.end(), frame.bytes.begin(), frame.bytes.end());
  return datagram;
}

Buffer eastward(size_t packet_bytes = 100) {
  return in_vxlan(fib::from_west({.from = "10.1.0.1", .to = "10.2.0.1", .size = packet_bytes}));
}

// An I/O node with one customer, whose lease never ends.
struct Node {
  Node(Endpoint own, Endpoint its_switch, std::optional<Hook> hook)
      : endpoint(own),
        socket(*UdpSocket::open(own)),
        offload(*Offload::start(settings_for(own), hook)),
        tables(offload.program()->tables(), offload.program()->lanes(),
               std::bind_front(&NextHopWatch::add_switch, offload.next_hops())) {
    for (config::Circuit& circuit : config.customer.circuits) {
      circuit.switches = {its_switch};
      circuit.mtu = 9000;
    }
    vrf = fib::Vrf::create(tables, config);
    vrf->begin_table();
    EXPECT_TRUE(vrf->apply({}, fib::table_of(1)));
    vrf->commit_table();
    vrf->set_usable(true);
    vrf->allow_kernel(true);
    tables.renew(owner, kNever);
    vrf->set_lease(lease);
  }

  uint64_t take_forwarded() {
    uint64_t packets = 0;
    vrf->take_counts([&](const fib::Counts& counts) { packets += counts.traffic.sent_packets; });
    return packets;
  }

  config::Router config = fib::config_of(1);
  Endpoint endpoint;
  std::unique_ptr<UdpSocket> socket;
  Offload offload;
  fib::Fib tables;
  fib::Grantor owner = tables.add_grantor();
  fib::Lease lease{{{{owner, owner}}}};
  std::unique_ptr<fib::Vrf> vrf;
};

enum class Fate : uint8_t { forwarded, punted, lost };

// The test's thread ends up in the gate's namespace.
class OnAVeth : public testing::Test {
 protected:
  void SetUp() override {
    if (!ebpf::Object::is_permitted() || unshare(CLONE_NEWNET) != 0)
      GTEST_SKIP() << "kernel programs need root";
    switches_ = Descriptor(open("/proc/thread-self/ns/net", O_RDONLY));
    run("ip link set lo up; ip address add 198.18.9.1/32 dev lo");
    switch_ = *UdpSocket::open(kSwitch);
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    add_uplink();
  }

  void add_uplink() {
    run(fmt::format("ip link add uplink mtu 9500 up type veth peer wire mtu 9500 netns /proc/self/fd/{}",
                    switches_.get()));
    // With GRO a veth polls, and takes XDP's frames. Without offloads, it fills in and checks checksums.
    run_at_switch(
        "ip link set wire up; ip address add 198.18.0.1/24 dev wire; ethtool -K wire gro on rx off");
    run("ip link set lo up; ip address add 198.18.0.2/24 dev uplink; ip route add default via 198.18.0.1;"
        "ethtool -K uplink tx off");
  }

  static void run(const std::string& script) {
    // NOLINTNEXTLINE(bugprone-command-processor): the scripts are the tests' own
    ASSERT_EQ(system(fmt::format("(set -e; {}) >/dev/null", script).c_str()), 0) << script;
  }
  void run_at_switch(const std::string& script) {
    run(fmt::format("nsenter --net=/proc/self/fd/{} sh -ec '{}'", switches_.get(), script));
  }

  Fate send(Node& node, Bytes datagram, Duration patience = 20s) {
    runtime::send_datagram(switch_->fd(), {node.endpoint, datagram});
    std::array<pollfd, 2> sockets{{{switch_->fd(), POLLIN}, {node.socket->fd(), POLLIN}}};
    if (poll(sockets.data(), sockets.size(), patience / 1ms) <= 0) return Fate::lost;
    const bool is_forwarded = sockets[0].revents != 0;
    const auto arrivals = (is_forwarded ? switch_ : node.socket)->receive();
    if (arrivals.empty()) return Fate::lost;
    // The node's own datagrams make the kernel resolve the next hop.
    if (!is_forwarded) runtime::send_datagram(node.socket->fd(), {{kSwitch.address, 9}, {}});
    last_port_ = arrivals.back().peer.port;
    last_.assign(arrivals.back().bytes.begin(), arrivals.back().bytes.end());
    return is_forwarded ? Fate::forwarded : Fate::punted;
  }

  // Next hops are copied by another thread.
  bool comes_to_be(Fate fate, Node& node, Bytes datagram) {
    for (const Time end = runtime::monotonic_now() + 10s; runtime::monotonic_now() < end;
         std::this_thread::sleep_for(1ms)) {
      if (send(node, datagram, 2s) == fate) return true;
    }
    return false;
  }

  Descriptor switches_;
  std::unique_ptr<UdpSocket> switch_;
  Buffer last_;
  uint16_t last_port_ = 0;
};

class EachHook : public OnAVeth, public testing::WithParamInterface<Hook> {
 protected:
  void SetUp() override {
    OnAVeth::SetUp();
    if (IsSkipped()) return;
    node_.emplace(kGate, kSwitch, GetParam());
    ASSERT_TRUE(comes_to_be(Fate::forwarded, *node_, eastward()));
  }

  std::optional<Node> node_;
};
INSTANTIATE_TEST_SUITE_P(, EachHook, testing::Values(Hook::xdp, Hook::tc),
                         [](const auto& each) { return std::string(name_of(each.param)); });

TEST_P(EachHook, ForwardsPaddedAndJumboFramesToASwitchBehindARouter) {
  for (const size_t size : {28, 46, 1500, 9000}) {
    Buffer datagram = eastward(size);
    datagram.resize(std::max<size_t>(datagram.size(), kVxlanBytes + 60));
    ASSERT_EQ(send(*node_, datagram), Fate::forwarded) << size;
    EXPECT_EQ(last_, in_vxlan(test::frame_of(
                         {{fib::kEast}, test::mac(1), test::mac(0xb0)},
                         test::udp({.from = "10.1.0.1", .to = "10.2.0.1", .ttl = 63, .size = size}))));
  }
}

TEST_P(EachHook, LeavesWhatIsForTheSandboxUntouched) {
  const Buffer datagram = in_vxlan(fib::from_west({.from = "192.0.2.2", .to = "192.0.2.1"}));
  EXPECT_EQ(send(*node_, datagram), Fate::punted);
  EXPECT_EQ(last_, datagram);
}

TEST_P(EachHook, FollowsNewMacAddressesOfTheRouterAndOfItsOwnDevice) {
  run_at_switch("ip link set wire address 02:00:00:00:00:77");
  run("ip link set uplink address 02:00:00:00:00:78");
  EXPECT_TRUE(comes_to_be(Fate::forwarded, *node_, eastward()));
}

TEST_P(EachHook, LeavesToUserSpaceWhatTheUnderlayCannotTakeAsItIs) {
  run("ip route add 198.18.9.1 via 198.18.0.1 mtu 1400");
  EXPECT_TRUE(comes_to_be(Fate::punted, *node_, eastward(1351)));
  EXPECT_EQ(send(*node_, eastward(1350)), Fate::forwarded);
  run("ip link add other up type veth peer end; ip link set end up; ip route replace 198.18.9.1 dev other;"
      "ip neighbour add 198.18.9.1 lladdr 02:00:00:00:00:01 dev other; echo 0 | tee "
      "/proc/sys/net/ipv4/conf/*/rp_filter");
  EXPECT_TRUE(comes_to_be(Fate::punted, *node_, eastward()));
}

TEST_P(EachHook, FollowsRulesThatGoByPorts) {
  run("ip route add 198.18.9.1 via 198.18.0.1 mtu 1400 table 100;"
      "ip rule add ipproto udp sport 50000 dport 4789 table 100");
  EXPECT_TRUE(comes_to_be(Fate::punted, *node_, eastward(1351)));
  EXPECT_EQ(send(*node_, eastward(1350)), Fate::forwarded);
}

TEST_P(EachHook, SendsFromThePortThatStandsInForADeadOne) {
  EXPECT_EQ(last_port_, 50000);
  node_->offload.next_hops()->set_source_ports(kSwitch, std::array<uint8_t, NextHop::kPorts>{});
  ASSERT_EQ(send(*node_, eastward()), Fate::forwarded);
  EXPECT_EQ(last_port_, kGate.port);
}

TEST_P(EachHook, ComesBackOnADeviceThatIsMadeAgain) {
  run("ip link delete uplink");
  add_uplink();
  EXPECT_TRUE(comes_to_be(Fate::forwarded, *node_, eastward()));
}

TEST_P(EachHook, SaysWhyItCannotFollowItsAddress) {
  run("ip address flush dev uplink");
  const std::string fault = "no device has the address 198.18.0.2";
  for (const Time end = runtime::monotonic_now() + 20s;
       node_->offload.fault() != fault && runtime::monotonic_now() < end;)
    std::this_thread::sleep_for(1ms);
  EXPECT_EQ(node_->offload.fault(), fault);
}

TEST_F(OnAVeth, AFilterThatOtherSoftwareRemovesComesBack) {
  Node node(kGate, kSwitch, Hook::tc);
  ASSERT_TRUE(comes_to_be(Fate::forwarded, node, eastward()));
  run("tc qdisc delete dev uplink clsact");
  EXPECT_TRUE(comes_to_be(Fate::forwarded, node, eastward()));
}

TEST_F(OnAVeth, AGroupThatLosesANextHopIsNews) {
  run("ip nexthop add id 1 via 198.18.0.1 dev uplink; ip nexthop add id 2 via 198.18.0.3 dev uplink;"
      "ip nexthop add id 3 group 1/2; ip route add 198.18.9.1 nhid 3");
  Netlink news = *Netlink::subscribe();
  run("ip nexthop delete id 2");
  EXPECT_TRUE(news.take_changes().may_be_anything);
}

TEST_P(EachHook, DropsWhatIsOverTheRateWithoutWakingTheNode) {
  constexpr uint32_t kRate = 100;
  node_->config.customer.limits.data_pps = kRate;
  ASSERT_TRUE(node_->vrf->configure(node_->config));
  node_->take_forwarded();
  const Time began = runtime::monotonic_now();
  const Buffer datagram = eastward();
  for (int i = 0; i < 2000; ++i) runtime::send_datagram(switch_->fd(), {kGate, datagram});
  const uint64_t forwarded = node_->take_forwarded();
  EXPECT_GE(forwarded, kRate / 10);
  EXPECT_LE(forwarded, 1 + kRate * to_seconds(runtime::monotonic_now() - began + 100ms));
  EXPECT_FALSE(node_->socket->is_readable());
}

TEST_P(EachHook, StopsByItselfWhenTheLeaseEnds) {
  node_->tables.renew(node_->owner, runtime::monotonic_now() + 1h);
  EXPECT_EQ(send(*node_, eastward()), Fate::forwarded);
  node_->tables.renew(node_->owner, runtime::monotonic_now() + 5ms);
  std::this_thread::sleep_for(5ms);
  EXPECT_EQ(send(*node_, eastward()), Fate::punted);
}

TEST_P(EachHook, ForwardsNothingOnceAFenceHasReturned) {
  const auto flood = [this, datagram = eastward()](const std::stop_token& stop) {
    while (!stop.stop_requested()) runtime::send_datagram(switch_->fd(), {kGate, datagram});
  };
  const std::array<std::jthread, 2> floods{std::jthread(flood), std::jthread(flood)};
  const Time end = runtime::monotonic_now() + 500ms;
  do {
    node_->vrf->set_lease(node_->lease);
    while (node_->take_forwarded() == 0) std::this_thread::yield();
    node_->vrf->fence();
    node_->take_forwarded();
    std::this_thread::sleep_for(10us);
    ASSERT_EQ(node_->take_forwarded(), 0U);
  } while (runtime::monotonic_now() < end);
}

TEST_F(OnAVeth, TheChoiceSuitsTheDeviceAndSaysWhy) {
  const Offload on_veth = *Offload::start(settings_for(kGate), {});
  EXPECT_EQ(on_veth.hook(), Hook::tc);
  EXPECT_EQ(on_veth.reason(), "uplink is a veth");
  const Offload on_loopback = *Offload::start(settings_for({{0x7f010203}, 4789}), {});
  EXPECT_EQ(on_loopback.hook(), Hook::udp);
  EXPECT_EQ(on_loopback.reason(), "lo is a loopback device");
  run("ip xfrm policy add dst 198.18.9.0/24 dir out tmpl proto esp");
  EXPECT_EQ(Offload::start(settings_for({kGate.address, 4790}), {})->reason(),
            "the machine has an IPsec policy");
}

TEST_F(OnAVeth, WithoutPrivilegesItIsUserSpaceUnlessMoreIsInsistedOn) {
  const auto try_as_nobody = [] {
    if (setuid(65534) != 0 || Offload::start(settings_for(kGate), {})->hook() != Hook::udp) _exit(1);
    fmt::print(stderr, "{}", Offload::start(settings_for(kGate), Hook::tc).error().message);
    _exit(0);
  };
  EXPECT_EXIT(try_as_nobody(), testing::ExitedWithCode(0), "fast_path: tc.*lacks CAP_BPF");
}

TEST_F(OnAVeth, AnotherXdpProgramIsNotReplaced) {
  Node first(kGate, kSwitch, Hook::xdp);
  EXPECT_THAT(Offload::start(settings_for({kGate.address, 4790}), Hook::xdp).error().message,
              HasSubstr("uplink: it has another XDP program"));
  EXPECT_TRUE(comes_to_be(Fate::forwarded, first, eastward()));
}

TEST_F(OnAVeth, AStrangersFilterIsNotReplacedThoughItHasOurPlace) {
  const std::array<bpf_insn, 2> pass{{{.code = BPF_ALU64 | BPF_MOV | BPF_K}, {.code = BPF_JMP | BPF_EXIT}}};
  const Descriptor program(
      bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "stranger", "", pass.data(), pass.size(), nullptr));
  const auto filter = TcFilter::attach(if_nametoindex("uplink"), kGate, program.get());
  const Offload offload = *Offload::start(settings_for(kGate), {});
  EXPECT_EQ(offload.hook(), Hook::udp);
  EXPECT_THAT(offload.reason(), HasSubstr("uplink: cannot add a tc filter at priority 4789"));
  run("tc filter show dev uplink ingress | grep stranger");
}

TEST_F(OnAVeth, ANodesNextProcessRemovesTheFilterThatTheLastLeft) {
  for (const Hook next : {Hook::tc, Hook::udp}) {
    Node last(kGate, kSwitch, Hook::tc);
    ASSERT_TRUE(comes_to_be(Fate::forwarded, last, eastward()));
    last.offload.next_hops()->stop();  // as in a process that was killed
    const Result<Offload> offload = Offload::start(settings_for(kGate), next);
    EXPECT_TRUE(offload);
    EXPECT_EQ(send(last, eastward()), Fate::punted);
  }
  run("test -z \"$(tc filter show dev uplink ingress)\"");
}

TEST_F(OnAVeth, NodesShareALoopbackAndLeaveItOneByOne) {
  switch_ = *UdpSocket::open({{0x7f010401}, 4789});
  Node stays({{0x7f010201}, 4789}, switch_->local(), Hook::tc);
  {
    Node leaves({{0x7f010202}, 4789}, switch_->local(), Hook::tc);
    EXPECT_TRUE(comes_to_be(Fate::forwarded, leaves, eastward()));
    EXPECT_EQ(stays.take_forwarded(), 0U);
    EXPECT_TRUE(comes_to_be(Fate::forwarded, stays, eastward()));
  }
  EXPECT_EQ(send(stays, eastward()), Fate::forwarded);
}

// scripts/other-kernels runs these too.
class Verifier : public testing::Test {
 protected:
  void SetUp() override {
    if (!ebpf::Object::is_permitted()) GTEST_SKIP() << "kernel programs need root";
  }
};

TEST_F(Verifier, GivesTablesThatGoOnInUserSpaceBehindTheKernelsBlock) {
  GateProgram::Settings settings = settings_for(kGate);
  settings.table_bytes = size_t{kLeastTableMegabytes} << 20;
  const auto program = GateProgram::load(Hook::tc, settings);
  ASSERT_TRUE(program) << program.error().message;
  fib::Fib tables((*program)->tables(), (*program)->lanes(), {}, (*program)->overflow());
  const std::unique_ptr<fib::Vrf> vrf = fib::Vrf::create(tables, fib::config_of(1));
  vrf->begin_overlay();
  ASSERT_TRUE(vrf->apply({}, fib::table_of(1)));
  IpAddress last;
  for (uint32_t number = 0; vrf->bytes() < 2 * settings.table_bytes; ++number) {
    last = IpAddress::from({0x14000000 + number * 129});
    ASSERT_TRUE(vrf->apply({}, {.routes = {{{last, 32}, fib::kToEast}}}));
  }
  EXPECT_EQ(vrf->look_up({}, last).next_hops.size(), 1U);
  EXPECT_EQ(tables.memory().at<fib::VrfRecord>(UINT32_MAX - 63).customer++, 0U) << "no Ref leads out of it";
}

TEST_F(Verifier, TakesBothProgramsWithTheLargestTablesInHalfItsSteps) {
  GateProgram::Settings settings = settings_for(kGate);
  settings.table_bytes = size_t{kMostTableMegabytes} << 20;
  for (const Hook hook : {Hook::xdp, Hook::tc}) {
    const auto program = GateProgram::load(hook, settings);
    ASSERT_TRUE(program) << program.error().message;
    bpf_prog_info info;
    std::memset(&info, 0, sizeof info);
    uint32_t size = sizeof info;
    ASSERT_EQ(bpf_obj_get_info_by_fd((*program)->object().program(), &info, &size), 0);
    EXPECT_LT(info.verified_insns, 500'000U);
  }
}

TEST_F(Verifier, GivesTheOperatorItsReason) {
  const auto refusal = [](size_t table_bytes) {
    ebpf::Object object(ebpf::gate_object());
    object.size_array("tables", table_bytes);
    object.size_array("uplink", sizeof(Uplink));
    return object.load("perch_gate_xdp").error().message;
  };
  // The program's masks are for far larger tables.
  EXPECT_THAT(refusal(4096),
              testing::ContainsRegex("^Linux .* refuses the program: R[0-9]+ .*(memory|access)"));
  EXPECT_THAT(refusal(0), testing::ContainsRegex("refuses the program: .*tables.*Invalid argument"));
}

}  // namespace
}  // namespace perch::offload
