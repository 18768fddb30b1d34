#pragma once

// Assembles classic BPF, which any process may attach to its own sockets. A load beyond the packet's end
// makes the program return zero.

#include <cstdint>
#include <vector>

#include <linux/filter.h>

#include "runtime/descriptor.h"

namespace perch::runtime {

class BpfProgram {
 public:
  enum class Label : uint32_t { next };

  Label new_label();
  void place(Label label);

  void add(uint16_t code, uint32_t k = 0) { steps_.push_back({{.code = code, .k = k}}); }

  // Jumps go forward only, and conditional ones by 255 instructions at most.
  void jump(Label to) { steps_.push_back({{.code = BPF_JMP | BPF_JA}, to}); }
  void jump_if(uint16_t test, uint32_t k, Label then, Label otherwise = Label::next) {
    steps_.push_back({{.code = static_cast<uint16_t>(BPF_JMP | test), .k = k}, then, otherwise});
  }

  [[nodiscard]] std::vector<sock_filter> assemble() const;

  // The program chooses among the sockets that share this one's port, by their number.
  [[nodiscard]] bool attach(const Descriptor& socket) const;

 private:
  struct Step {
    sock_filter instruction;
    Label then = Label::next;
    Label otherwise = Label::next;
  };

  std::vector<Step> steps_;
  std::vector<size_t> places_{0};  // by Label
};

}  // namespace perch::runtime
