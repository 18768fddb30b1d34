#pragma once

// Finds the MTU of the path to a switch, by padded probes (RFC 8899).
//
// Routers police ARP by the byte, and a policer too drops long frames and passes short ones. So a limit is
// believed only after many pairs of probes: one that is a byte too long, and right behind it one that just
// fits. A narrow link passes only the second. A policer with room for that would have passed the first.
//
//   verify --- the full size is lost ---> search --- bisected ---> confirm
//      ^------------ a longer probe passes, or neither does -----------'
//
// Each source port may take another link. So the ports take turns, until one shows a limit.

#include <set>

#include <absl/functional/function_ref.h>

#include "io/underlay/probed_router.h"

namespace perch::io {

class SwitchMtu {
 public:
  // The largest IP packet that the path carries in a frame, if that is less than a circuit's MTU.
  [[nodiscard]] std::optional<size_t> limit() const { return limit_; }
  // The customer whose routers alone show that limit, and for which alone it holds. None if it is for all.
  [[nodiscard]] CustomerId sole_witness() const { return limit_ ? sole_witness_ : CustomerId{}; }
  [[nodiscard]] bool is_measured() const { return is_measured_; }

  [[nodiscard]] uint8_t port() const { return port_; }
  [[nodiscard]] Time due_at() const { return due_at_; }
  [[nodiscard]] bool is_routine() const { return is_routine_; }  // so it can wait for a regular probe

  // After an outage, or a change of the routers.
  void recheck(bool is_in_doubt);

  // Returns the router that the padded probes went to, if any. The caller sends it a plain one behind them.
  using SendPadded = absl::FunctionRef<void(const ProbedRouter& to, uint8_t address, size_t mtu)>;
  ProbedRouter* send(Time now, std::span<ProbedRouter> routers, SendPadded send_padded);
  void on_padded_reply(const ProbedRouter& router, uint8_t address);

  struct Conditions {
    Duration recheck_gap;
    Duration retry_gap;
    Duration step_gap;
    bool is_lossy = false;
    bool has_missed = false;  // a plain probe too, so the padded one shows nothing
  };
  void on_answer(Time now, const ProbedRouter& router, std::span<const ProbedRouter> routers,
                 const Conditions& conditions);

 private:
  enum class Phase : uint8_t { verify, search, confirm };
  enum class Next : uint8_t { step, retry, recheck };

  struct Sent {
    ProbeTarget to;
    Time at{};
    size_t size = 0;
    bool has_passed = false;
    bool has_longer_passed = false;
    bool is_only_longer = false;
  };

  ProbedRouter* choose_router(std::span<ProbedRouter> routers, size_t size);
  Next verify(bool is_lossy);
  Next search(bool is_lossy);
  Next confirm(std::span<const ProbedRouter> routers);
  void enter(Phase phase);

  Phase phase_ = Phase::verify;
  std::optional<size_t> limit_;
  CustomerId sole_witness_{};
  size_t passes_ = 0;
  size_t fails_ = 0;
  int losses_ = 0;  // in a row
  int pairs_ = 0;   // that have shown the limit
  int searches_ = 0;
  std::set<CustomerId> witnesses_;
  std::optional<Sent> sent_;
  size_t router_ = 0;
  uint8_t port_ = 0;
  bool changes_router_ = false;
  bool ignores_padding_ = false;
  bool is_measured_ = false;
  bool is_routine_ = false;
  Time due_at_{};
  Time pair_due_at_{};  // until then a known limit is tried only with the probe that is too long
};

}  // namespace perch::io
