#pragma once

// A BGP session (RFC 4271, 8) that waits to be called. It knows nothing of moves, and its hold timer fires up
// to a quarter early, as BIRD's does.

#include "base/token_bucket.h"
#include "lab/check/progress.h"
#include "lab/speakers/listener.h"
#include "lab/speakers/restart_helper.h"

namespace perch::lab {

// A sandbox's connection repeats its older segments for so long as it closes, and those put off the peer's
// own hold timer.
inline constexpr Duration kClosing = 10s;

inline constexpr size_t kCoreMtu = 9000;

// What lies above a session.
class SessionUser {
 public:
  virtual ~SessionUser() = default;

  [[nodiscard]] virtual Open offer() const = 0;
  [[nodiscard]] virtual Result<> check(const Open& theirs) const = 0;
  virtual void on_up(Time now) = 0;
  virtual Result<> on_update(Time now, Update& update) = 0;
  virtual void on_route_refresh() = 0;
  virtual void on_silence_ended(Time since, Time now) = 0;
  virtual void on_hold_expired() = 0;  // at either end
  // The sandbox has acknowledged nothing that would have kept its hold timer from running out at that time.
  virtual void on_unheard(Time /*at*/) {}
  // It has since acknowledged what a connection that it gave up then could not have.
  virtual void on_survived() {}
  virtual void on_caller_refused(Time now) = 0;
  virtual void on_down(Time now, Ending ending, std::string_view why) = 0;
};

class Session {
 public:
  struct Settings {
    Safi safi{};
    uint16_t mss = 0;
    std::string md5_key;
    bool reads_slowly = false;
  };

  // `scratch` is where UPDATEs are decoded.
  Session(SessionUser& user, Link& link, Settings settings, Random& random, Update& scratch);

  // Returns the evidence if the segment shows a second owner.
  std::optional<std::string> on_segment(Time now, const wire::IpPacket& packet);

  // Reads, and runs the timers. Returns the bytes read. The user then writes, and calls flush().
  size_t poll(Time now);
  void flush(Time now);
  [[nodiscard]] Time next_deadline() const;

  void write(Bytes messages);
  void notify(Time now, Notification notification, Ending ending, std::string_view why);
  void set_running(Time now, Running running);
  bool read_at_full_speed() { return std::exchange(slow_, false); }  // true if it did not before

  [[nodiscard]] bool established() const { return state_ == State::established; }
  [[nodiscard]] Running running() const { return running_; }
  [[nodiscard]] const Open& theirs() const { return theirs_; }
  [[nodiscard]] Time last_heard() const { return last_heard_; }
  [[nodiscard]] const std::string& last_ending() const { return last_ending_; }
  [[nodiscard]] const tcp::Connection& tcp() const { return listener_.connection(); }

  // Bytes, over all its connections.
  [[nodiscard]] uint64_t written() const { return written_; }
  [[nodiscard]] uint64_t acknowledged() const { return written_ - tcp().unacknowledged(); }

 private:
  enum class State : uint8_t { idle, open_sent, open_confirm, established };

  void answer_caller(Time now);
  size_t read(Time now);
  void on_message(Time now, const Message& message);
  void on_open(Time now, Bytes body);
  void on_update(Time now, Bytes body);
  void heard(Time now);
  void run_timers(Time now);
  void follow_their_hold_timer(Time now);
  void send_keepalive(Time now);
  void leave(Time now, Ending ending, std::string_view why);
  [[nodiscard]] Duration jittered(Duration time) { return time * (750 + random_.below(251)) / 1000; }

  SessionUser& user_;
  Random& random_;
  Update& update_;
  Listener listener_;
  Safi safi_;
  State state_ = State::idle;
  Running running_ = Running::yes;
  bool slow_;
  bool unread_ = false;  // it stopped reading before the end
  Open theirs_;
  uint64_t written_ = 0;
  Duration hold_time_{};
  Time hold_deadline_ = kNever;
  Time keepalive_at_ = kNever;
  Time last_heard_{};
  std::vector<std::pair<uint64_t, Time>> unacknowledged_;  // where each write ends, and when it was made
  Time their_hold_deadline_ = kNever;                      // at the earliest
  Time closed_by_ = kNever;                                // their connection, if that timer did run out
  TokenBucket reading_;
  std::string last_ending_;
};

}  // namespace perch::lab
