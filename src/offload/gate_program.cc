#include "offload/gate_program.h"

#include <bit>

#include <bpf/libbpf.h>
#include <unistd.h>

#include "base/check.h"
#include "base/datagram.h"
#include "fib/fib.h"
#include "offload/clock_offset.h"
#include "offload/tc_filter.h"
#include "runtime/system.h"

namespace perch::ebpf {
Bytes gate_object();
}

namespace perch::offload {
namespace {

static_assert(Uplink::kFlowPorts == Datagram::kFlowPorts);
static_assert(kLargestMask == (kMostTableMegabytes << 20) - 1);

// A mask that this missed would let an offset pass the block's end, and the verifier would refuse the
// program.
Buffer with_masks_for(size_t table_bytes, Bytes elf) {
  Buffer copy(elf.begin(), elf.end());
  for (bpf_insn& each : std::span(reinterpret_cast<bpf_insn*>(copy.data()), copy.size() / sizeof(bpf_insn))) {
    if (each.code == (BPF_ALU64 | BPF_AND | BPF_K) && (each.imm | 7) == kLargestMask)
      each.imm &= static_cast<int32_t>(table_bytes - 1);
  }
  return copy;
}

}  // namespace

GateProgram::GateProgram(size_t table_bytes)
    : elf_(with_masks_for(table_bytes, ebpf::gate_object())), object_(elf_) {}

Result<std::unique_ptr<GateProgram>> GateProgram::load(Hook hook, const Settings& settings) {
  PERCH_CHECK(hook != Hook::udp && std::has_single_bit(settings.table_bytes));
  PERCH_CHECK(settings.flow_ports.size() == Uplink::kFlowPorts);
  const int cpus = libbpf_num_possible_cpus();
  if (cpus < 0) return runtime::system_failure("cannot count the CPUs");
  const Result<Duration> clock_offset = boot_clock_offset();
  if (!clock_offset) return clock_offset.error();

  std::unique_ptr<GateProgram> self(new GateProgram(settings.table_bytes));
  ebpf::Object& object = self->object_;
  object.size_array("tables", settings.table_bytes + kLongestRecordBytes);
  object.size_array("uplink", sizeof(Uplink));
  if (const Result<> loaded = object.load(hook == Hook::xdp ? "perch_gate_xdp" : TcFilter::kProgram); !loaded)
    return loaded.error();

  const size_t overflow_at = settings.table_bytes + sysconf(_SC_PAGESIZE);  // behind the longest record
  const MutableBytes memory = fib::map_reach_of_refs(overflow_at + fib::Fib::user_space_bytes());
  self->tables_ = object.map_array("tables", memory).first(settings.table_bytes);
  self->overflow_ = memory.subspan(overflow_at, fib::Fib::user_space_bytes());
  self->lanes_ = 1 + cpus;
  self->uplink_ = object.map_array_of<Uplink>("uplink").data();
  self->uplink_->clock_offset_ns = *clock_offset / 1ns;
  self->uplink_->address = settings.node.address.value;
  self->uplink_->ports[0] = settings.node.port;
  std::ranges::copy(settings.flow_ports, &self->uplink_->ports[1]);
  return self;
}

}  // namespace perch::offload
