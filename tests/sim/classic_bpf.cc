#include "classic_bpf.h"

#include <array>

#include "base/check.h"

namespace perch::sim {
namespace {

struct Registers {
  uint32_t a = 0;
  uint32_t x = 0;
  std::array<uint32_t, BPF_MEMWORDS> memory{};
};

// False for a load beyond the packet's end.
bool load(const sock_filter& step, Bytes packet, Registers& registers) {
  uint32_t value = 0;
  const int mode = BPF_MODE(step.code);
  if (mode == BPF_MEM) {
    value = registers.memory.at(step.k);
  } else if (mode == BPF_IMM) {
    value = step.k;
  } else if (mode == BPF_LEN) {
    value = packet.size();
  } else {
    PERCH_CHECK(mode == BPF_ABS || mode == BPF_IND);
    const size_t at = size_t{step.k} + (mode == BPF_IND ? registers.x : 0);
    const size_t bytes = BPF_SIZE(step.code) == BPF_W ? 4 : BPF_SIZE(step.code) == BPF_H ? 2 : 1;
    if (at + bytes > packet.size()) return false;
    for (const uint8_t byte : packet.subspan(at, bytes)) value = value << 8 | byte;
  }
  (BPF_CLASS(step.code) == BPF_LD ? registers.a : registers.x) = value;
  return true;
}

uint32_t compute(int operation, uint32_t a, uint32_t operand) {
  if (operation == BPF_ADD) return a + operand;
  if (operation == BPF_MUL) return a * operand;
  if (operation == BPF_AND) return a & operand;
  if (operation == BPF_RSH) return a >> operand;
  PERCH_CHECK(operation == BPF_MOD && operand != 0);
  return a % operand;
}

bool holds(int test, uint32_t a, uint32_t operand) {
  if (test == BPF_JEQ) return a == operand;
  if (test == BPF_JGE) return a >= operand;
  if (test == BPF_JGT) return a > operand;
  PERCH_CHECK(test == BPF_JSET);
  return (a & operand) != 0;
}

}  // namespace

uint32_t run_bpf(std::span<const sock_filter> program, Bytes packet) {
  Registers registers;
  for (size_t next = 0;; ++next) {
    const sock_filter& step = program[next];
    const uint32_t operand = BPF_SRC(step.code) == BPF_X ? registers.x : step.k;
    const int operation = BPF_OP(step.code);
    switch (BPF_CLASS(step.code)) {
      case BPF_LD:
      case BPF_LDX:
        if (!load(step, packet, registers)) return 0;
        break;
      case BPF_ST:
        registers.memory.at(step.k) = registers.a;
        break;
      case BPF_STX:
        registers.memory.at(step.k) = registers.x;
        break;
      case BPF_ALU:
        registers.a = compute(operation, registers.a, operand);
        break;
      case BPF_JMP:
        next += operation == BPF_JA ? step.k : holds(operation, registers.a, operand) ? step.jt : step.jf;
        break;
      case BPF_MISC:
        PERCH_CHECK(BPF_MISCOP(step.code) == BPF_TAX);
        registers.x = registers.a;
        break;
      default:
        PERCH_CHECK(step.code == BPF_RET);
        return step.k;
    }
  }
}

}  // namespace perch::sim
