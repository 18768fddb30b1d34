// What a packet to or from the backbone costs a gate: as labelled Ethernet, and as MPLS in UDP. The kernel's
// cases need root. They run the program on one frame at a time, with no device, and take the kernel's timing.

#include <numeric>

#include <benchmark/benchmark.h>
#include <bpf/bpf.h>

#include "../tests/fib/gate.h"
#include "base/check.h"
#include "base/random.h"
#include "offload/gate_program.h"
#include "runtime/system.h"

namespace perch::fib {
namespace {

constexpr Endpoint kGate{{0xc6120002}, 4789};
constexpr config::ExtendedCommunity kTarget{0x0002fc5800000009};
constexpr std::array<Ipv4Address, 2> kRouters{{{0x64400001}, {0x64400002}}};  // gateways, or ASBRs
constexpr Ipv4Address kFarPe{0xcb007101};
constexpr size_t kBatch = 32;
constexpr uint8_t kCustomers = 150;  // their MACs end below the routers'

struct Case {
  bool is_asbr;
  bool is_inward;
};

std::unique_ptr<Vrf> load(Fib& fib, uint8_t id, bool is_asbr) {
  config::Router config = config_of(id);
  config.customer.vpn.export_targets = {kTarget};
  config.customer.vpn.external = true;
  config.site.borders.emplace();
  Update table = table_of(id);
  Group& far = table.groups.emplace_back(Group{GroupId{3}});
  table.routes.push_back({test::prefix("10.9.0.0/16"), far.id});
  for (const Ipv4Address router : kRouters) {
    config.site.core.gateways.push_back(router);
    table.neighbours.push_back({config.site.core.vni, IpAddress::from(router), Neighbour::State::reachable,
                                test::mac(0xe0 + router.value % 16), kSwitch});
    if (!is_asbr) continue;
    config.site.borders->peers.push_back(
        {.address = router, .role = config::PeerRole::asbr, .targets = {{kTarget, kTarget}}});
    far.next_hops.push_back({.kind = NextHop::Kind::backbone,
                             .address = IpAddress::from(router),
                             .label = config::Label{200},
                             .is_backup = !far.next_hops.empty()});
  }
  if (!is_asbr) far.next_hops = {{NextHop::Kind::backbone, IpAddress::from(kFarPe), {}, config::Label{200}}};
  table.pes = {{far.next_hops[0].address.v4(), Duration::max(), true}};
  auto vrf = Vrf::create(fib, config);
  vrf->begin_overlay();
  PERCH_CHECK(vrf->apply(runtime::monotonic_now(), table));
  const Grantor owner = fib.add_grantor();
  fib.renew(owner, kNever);
  vrf->set_lease({{{{owner, owner}}}});
  vrf->set_usable(true);
  vrf->allow_kernel(true);
  return vrf;
}

test::Sent frame_for(uint8_t id, Case which, uint16_t flow) {
  if (!which.is_inward) return from_west({"10.1.0.1", "10.9.0.1", 9, flow}, id);
  const Buffer packet = test::udp({"10.9.0.1", "10.1.0.1", 9, flow});
  const wire::Hop hop{{Vni{1}, kSwitch}, test::mac(0xe1 + flow % 2), test::mac(id)};
  if (which.is_asbr) return test::labelled_frame(hop, {100}, packet);
  const Ipv4Address own = config_of(id).customer.identity.address.value();
  return test::frame_of(hop, test::labelled(to_string(kFarPe), to_string(own), 100, packet));
}

struct Site {
  Site(Fib& fib, Case which) {
    for (uint8_t id = 1; id <= kCustomers; ++id) vrfs.push_back(load(fib, id, which.is_asbr));
    Random random{1};
    for (uint16_t flow = 0; flow < 32 * kBatch; ++flow)
      frames.push_back(frame_for(1 + random.below(kCustomers), which, flow));
  }

  std::vector<std::unique_ptr<Vrf>> vrfs;
  std::vector<test::Sent> frames;
};

void user_space(benchmark::State& state, Case which) {
  Fib fib;
  const Site site(fib, which);
  std::array<UserFrame, kBatch> frames;
  std::array<Packet, kBatch> packets;
  Buffer sent(kMaxFrameBytes);
  const Nanos now = runtime::monotonic_now().time_since_epoch().count();
  for (size_t next = 0; state.KeepRunningBatch(kBatch);) {
    for (size_t i = 0; i < kBatch; ++i) {
      const test::Sent& frame = site.frames[next++ % site.frames.size()];
      frames[i] = {frame.bytes};
      packets[i] = {now, raw(frame.port.vni), kSwitch.value, static_cast<u32>(frame.bytes.size())};
    }
    decide_batch(fib.memory(), frames, packets);
    for (size_t i = 0; i < kBatch; ++i) {
      PERCH_CHECK(packets[i].verdict == Verdict::send);
      write_sent_frame(frames[i], packets[i], sent);
    }
  }
}

Buffer in_vxlan(const test::Sent& frame) {
  Buffer datagram(wire::kUdpHeaderBytes + 8 + frame.bytes.size());
  Writer out(datagram);
  wire::write_udp(out, 1, kGate.port, 8 + frame.bytes.size());
  out.u64(uint64_t{8} << 56 | vni_of(frame.port.vni) << 8);
  out.bytes(frame.bytes);
  const wire::IpHeader header{IpAddress::from(kSwitch), IpAddress::from(kGate.address), wire::Protocol::udp};
  return test::frame_of({{}, test::mac(0xf1), test::mac(0xf2)}, test::packet_of(header, datagram)).bytes;
}

void xdp(benchmark::State& state, Case which) {
  if (!ebpf::Object::is_permitted()) return state.SkipWithError("kernel programs need root");
  std::vector<uint16_t> ports(offload::Uplink::kFlowPorts);
  std::iota(ports.begin(), ports.end(), 50000);
  const auto program = *offload::GateProgram::load(offload::Hook::xdp, {kGate, ports, size_t{64} << 20});
  program->uplink().mac = ebpf::as_word(test::mac(0xf2));
  offload::NextHop& way = program->uplink().next_hops[offload::Uplink::first_slot(kSwitch.value)];
  way.switch_address = kSwitch.value;
  std::ranges::fill(way.mtu_and_mac, uint64_t{UINT16_MAX} << 48 | ebpf::as_word(test::mac(0xf1)));
  Fib fib(program->tables(), program->lanes());
  const Site site(fib, which);
  std::vector<Buffer> frames;
  std::ranges::transform(site.frames, std::back_inserter(frames), in_vxlan);
  for (size_t next = 0; state.KeepRunning();) {
    const Buffer& frame = frames[next++ % frames.size()];
    bpf_test_run_opts run;
    ebpf::clear_options(run);
    run.data_in = frame.data();
    run.data_size_in = frame.size();
    PERCH_CHECK(bpf_prog_test_run_opts(program->object().program(), &run) == 0 && run.retval == XDP_TX);
    state.SetIterationTime(run.duration * 1e-9);
  }
}

BENCHMARK_CAPTURE(user_space, to_tunnel, Case{false, false});
BENCHMARK_CAPTURE(user_space, to_asbr, Case{true, false});
BENCHMARK_CAPTURE(user_space, from_tunnel, Case{false, true});
BENCHMARK_CAPTURE(user_space, from_asbr, Case{true, true});
BENCHMARK_CAPTURE(xdp, to_tunnel, Case{false, false})->UseManualTime();
BENCHMARK_CAPTURE(xdp, to_asbr, Case{true, false})->UseManualTime();
BENCHMARK_CAPTURE(xdp, from_tunnel, Case{false, true})->UseManualTime();
BENCHMARK_CAPTURE(xdp, from_asbr, Case{true, true})->UseManualTime();

}  // namespace
}  // namespace perch::fib
