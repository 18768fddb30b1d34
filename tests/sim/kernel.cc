#include "kernel.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/check.h"
#include "fib/batch.h"
#include "fib/fast_path.h"
#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

constexpr size_t kBlockBytes = 512 << 20;
constexpr uint32_t kLane = 1;

int make_file() {
  const int file = memfd_create("fib", MFD_CLOEXEC);
  PERCH_CHECK(file >= 0 && ftruncate(file, kBlockBytes) == 0);
  return file;
}

uint8_t* map(int file, int flags, void* at = nullptr) {
  void* view = mmap(at, kBlockBytes, PROT_READ | PROT_WRITE, flags | MAP_NORESERVE, file, 0);
  PERCH_CHECK(view != MAP_FAILED);
  return static_cast<uint8_t*>(view);
}

// The process has as much again behind the block, which the kernel does not see.
uint8_t* map_with_overflow(int file) {
  void* both = mmap(nullptr, 2 * kBlockBytes, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  PERCH_CHECK(both != MAP_FAILED);
  return map(file, MAP_SHARED | MAP_FIXED, both);
}

}  // namespace

Kernel::Kernel()
    : file_(make_file()), own_view_{map(file_, MAP_SHARED)}, process_view_(map_with_overflow(file_)) {}

Kernel::~Kernel() {
  munmap(process_view_, 2 * kBlockBytes);
  munmap(own_view_.base, kBlockBytes);
  close(file_);
}

std::shared_ptr<fib::Fib> Kernel::make_fib(size_t max_bytes, size_t max_overflow_bytes) {
  return std::make_shared<fib::Fib>(
      MutableBytes(process_view_, std::min(max_bytes, kBlockBytes)), kLane + 1, nullptr,
      MutableBytes(process_view_ + kBlockBytes, std::min(max_overflow_bytes, kBlockBytes)));
}

void Kernel::hide_further_writes() { process_view_ = map(file_, MAP_PRIVATE | MAP_FIXED, process_view_); }

Kernel::Decision Kernel::decide(Time now, Ipv4Address from, Bytes datagram) {
  Reader in(datagram);
  const bool is_plain = in.u32() >> 24 == wire::kVxlanValidVni;
  const uint32_t vni = in.u32() >> 8;
  if (!is_plain || !in.ok()) return {};
  const fib::UserFrame frame{in.rest()};
  fib::Packet packet{.now = now.time_since_epoch().count(),
                     .vni = vni,
                     .via = from.value,
                     .frame_bytes = static_cast<uint32_t>(frame.bytes.size()),
                     .lane = kLane,
                     .stage = fib::Stage::kernel};
  Decision decision{fib::decide(own_view_, frame, packet)};
  if (decision.verdict != fib::Verdict::send) return decision;
  decision.to = {{packet.switch_address}, packet.switch_port};
  const CircuitKey circuit{packet.out_vni};
  const size_t size = tag_bytes_of(circuit) + fib::sent_frame_bytes(packet);
  decision.datagram.resize(wire::kVxlanHeaderBytes + size);
  Writer out(decision.datagram);
  wire::write_vxlan(out, circuit);
  const MutableBytes room = out.extend(size);
  fib::write_sent_frame(frame, packet, room.subspan(tag_bytes_of(circuit)));
  if (packet.bfd != 0) {
    using fib::BfdReply;
    (packet.is_ipv6 != 0
         ? fib::write_reply<BfdReply::kWords>
         : fib::write_reply<BfdReply::kIpv4Words>)(&room[tag_bytes_of(circuit) + fib::kEthernetBytes],
                                                   own_view_.at<fib::BfdRecord>(packet.bfd).reply);
  }
  wire::insert_tags(room, circuit);
  return decision;
}

const fib::VrfRecord* Kernel::find_vrf(MacAddress customer) const {
  const fib::Ref core = fib::find(own_view_, own_view_.at<fib::Root>(0).cores_by_mac,
                                  fib::mac_key(fib::get_mac(customer.octets.data())));
  return core == 0 ? nullptr : &own_view_.at<fib::VrfRecord>(own_view_.at<fib::CircuitRecord>(core).vrf);
}

bool Kernel::has_lease(Time now, MacAddress customer) const {
  const fib::VrfRecord* vrf = find_vrf(customer);
  return vrf != nullptr && fib::has_lease(own_view_, *vrf, now.time_since_epoch().count());
}

bool Kernel::may_forward(Time now, MacAddress customer) const {
  const fib::VrfRecord* vrf = find_vrf(customer);
  return vrf != nullptr &&
         fib::may_forward(own_view_, *vrf, fib::Stage::user_space, now.time_since_epoch().count());
}

}  // namespace perch::sim
