#pragma once

// gate.bpf.cc, loaded for one hook and not attached.

#include "base/address.h"
#include "ebpf/object.h"
#include "offload/hook.h"
#include "offload/uplink.h"

namespace perch::offload {

class GateProgram {
 public:
  struct Settings {
    Endpoint node;  // its VXLAN port
    std::vector<uint16_t> flow_ports;
    size_t table_bytes = 0;  // a power of two, up to kMostTableMegabytes
  };

  static Result<std::unique_ptr<GateProgram>> load(Hook hook, const Settings& settings);

  // For fib::Fib: one lane for user space, and one for each CPU.
  [[nodiscard]] MutableBytes tables() const { return tables_; }
  // Behind those, for user space alone; see fib::Fib.
  [[nodiscard]] MutableBytes overflow() const { return overflow_; }
  [[nodiscard]] uint32_t lanes() const { return lanes_; }

  [[nodiscard]] Uplink& uplink() const { return *uplink_; }
  [[nodiscard]] const ebpf::Object& object() const { return object_; }

 private:
  explicit GateProgram(size_t table_bytes);

  Buffer elf_;
  ebpf::Object object_;
  MutableBytes tables_;
  MutableBytes overflow_;
  uint32_t lanes_ = 0;
  Uplink* uplink_ = nullptr;
};

}  // namespace perch::offload
