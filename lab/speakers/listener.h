#pragma once

// A peer's TCP port 179: the connection that carries its session, and one more that is being opened. It also
// watches for signs that two owners are speaking.

#include "base/random.h"
#include "lab/check/stream_audit.h"
#include "lab/speakers/switch.h"
#include "tcp/connection.h"

namespace perch::lab {

class Listener {
 public:
  Listener(Link& link, uint16_t mss, std::string md5_key, uint64_t seed)
      : link_(link), md5_key_(std::move(md5_key)), random_{seed}, mss_(mss) {}

  // Returns the evidence if the segment shows a second owner.
  std::optional<std::string> on_segment(Time now, const tcp::Segment& segment, bool accepting);

  // A new connection has completed its handshake. The session then takes it or turns it away.
  [[nodiscard]] bool has_caller() const { return caller_ && caller_->connection.connected(); }
  void answer_caller(Time now, bool ends_session);
  void refuse_caller();

  [[nodiscard]] tcp::Connection& connection() { return current_.connection; }
  [[nodiscard]] const tcp::Connection& connection() const { return current_.connection; }
  void consume(size_t bytes);
  void on_idle() { current_.audit.relax(); }

  // Sends what it can of what was written, and forgets the connection.
  void hang_up(Time now);

  void poll(Time now);
  [[nodiscard]] Time next_deadline() const;

 private:
  struct Call {
    tcp::Connection connection;
    StreamAudit audit;
    tcp::Sequence read;  // the place of the first byte that has not been consumed
    bool ended = false;  // the sender is known to have closed it

    void note_end_of(const tcp::Segment& segment);
  };

  static std::optional<std::string> deliver(Time now, const tcp::Segment& segment, Call& call);
  [[nodiscard]] bool shows_life(const Call& call, const tcp::Segment& segment) const;
  void accept(const tcp::Segment& syn);

  Link& link_;
  std::string md5_key_;
  Random random_;
  uint16_t mss_;
  Call current_;
  std::unique_ptr<Call> caller_;
  std::unique_ptr<Call> replaced_;  // its session was up when a caller took its place
  Time replaced_at_{};
};

}  // namespace perch::lab
