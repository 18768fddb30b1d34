#pragma once

// Puts an I/O node's fast path at the fastest hook that the process may use and that suits its device.

#include "offload/gate_program.h"
#include "offload/next_hop_watch.h"
#include "offload/queue_watch.h"

namespace perch::offload {

class Offload {
 public:
  // The caller has bound the node's VXLAN port. Fails only if it cannot have a hook that is `wanted`.
  static Result<Offload> start(const GateProgram::Settings& settings, std::optional<Hook> wanted);

  [[nodiscard]] Hook hook() const { return hook_; }
  // Why it is no faster one, for the operator.
  [[nodiscard]] const std::string& reason() const { return reason_; }
  // Why that hook is not in use at present, if it is not.
  [[nodiscard]] std::string fault() const {
    const std::string of_hook = keeper_ ? keeper_->fault() : "";
    return of_hook.empty() && next_hops_ ? next_hops_->fault() : of_hook;
  }

  // These are null for Hook::udp.
  [[nodiscard]] const GateProgram* program() const { return program_.get(); }
  [[nodiscard]] HookKeeper* keeper() const { return keeper_.get(); }
  [[nodiscard]] NextHopWatch* next_hops() const { return next_hops_.get(); }
  [[nodiscard]] const QueueWatch* queues() const { return queues_.get(); }

 private:
  static Result<Offload> attach(Hook hook, bool is_chosen, const Device& device,
                                const GateProgram::Settings& settings);

  Hook hook_ = Hook::udp;
  std::string reason_;
  std::unique_ptr<GateProgram> program_;
  std::unique_ptr<HookKeeper> keeper_;
  std::unique_ptr<NextHopWatch> next_hops_;
  std::unique_ptr<QueueWatch> queues_;
};

}  // namespace perch::offload
