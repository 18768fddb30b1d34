#include "runtime/bpf_program.h"

#include <sys/socket.h>

#include "base/check.h"
#include "base/ids.h"

namespace perch::runtime {

BpfProgram::Label BpfProgram::new_label() {
  places_.push_back(0);
  return static_cast<Label>(places_.size() - 1);
}

void BpfProgram::place(Label label) { places_[raw(label)] = steps_.size(); }

std::vector<sock_filter> BpfProgram::assemble() const {
  std::vector<sock_filter> code;
  for (const auto& [instruction, then, otherwise] : steps_) {
    sock_filter& made = code.emplace_back(instruction);
    const auto distance = [&](Label to) { return to == Label::next ? 0 : places_[raw(to)] - code.size(); };
    if (made.code == (BPF_JMP | BPF_JA)) {
      made.k = static_cast<uint32_t>(distance(then));
      continue;
    }
    PERCH_CHECK(distance(then) <= UINT8_MAX && distance(otherwise) <= UINT8_MAX);
    made.jt = static_cast<uint8_t>(distance(then));
    made.jf = static_cast<uint8_t>(distance(otherwise));
  }
  return code;
}

bool BpfProgram::attach(const Descriptor& socket) const {
  std::vector<sock_filter> code = assemble();
  const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
  return setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

}  // namespace perch::runtime
