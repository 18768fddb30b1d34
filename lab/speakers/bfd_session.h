#pragma once

// A customer router's end of single-hop BFD (RFC 5880, 5881), in the passive role.

#include "base/random.h"
#include "lab/speakers/switch.h"
#include "wire/bfd.h"

namespace perch::lab {

class BfdSession {
 public:
  BfdSession(const IpAddress& local, const IpAddress& remote, Duration interval, uint64_t seed)
      : local_(local),
        remote_(remote),
        interval_(interval),
        random_{seed},
        discriminator_(static_cast<uint32_t>(seed) | 1) {}

  void on_packet(Time now, const wire::BfdPacket& packet);

  // True if the path was up and has just failed.
  bool poll(Time now, Link& link);
  [[nodiscard]] Time next_deadline() const;
  [[nodiscard]] bool timed_out() const { return diagnostic_ == wire::BfdDiagnostic::detection_time_expired; }

 private:
  void enter(wire::BfdState state, wire::BfdDiagnostic diagnostic = wire::BfdDiagnostic::none);
  void send(Link& link, bool final);
  [[nodiscard]] Duration desired_interval() const;

  IpAddress local_;
  IpAddress remote_;
  Duration interval_;
  Random random_;
  uint32_t discriminator_;
  uint32_t their_discriminator_ = 0;
  wire::BfdState state_ = wire::BfdState::down;
  wire::BfdDiagnostic diagnostic_ = wire::BfdDiagnostic::none;
  bool polling_ = false;
  bool final_due_ = false;
  bool failed_ = false;
  Duration their_required_interval_{};
  Time send_at_ = kNever;
  Time detect_at_ = kNever;
};

}  // namespace perch::lab
