#pragma once

// What has happened lately, for the log and for the API. event_store.h keeps it for the next leader.

#include <deque>
#include <optional>

#include "controller/site/customer.h"

namespace perch::controller {

struct Event {
  std::string kind;
  std::string customer;  // or empty
  std::optional<Seat> seat;
  std::string message;
  std::string from;  // nodes
  std::string to;
  std::string cause;
  std::optional<Duration> duration;
  std::optional<Duration> pause;  // for which the gate held the customer's frames
  uint64_t sequence = 0;
  Time at{};
};

// Sessions of one customer that changed alike; see bgp::SessionHistory::digest().
struct SessionEvent {
  Event event;
  CustomerId customer{};
  uint64_t id = 0;
  std::string by;
  std::string peer;  // the first
  uint32_t peers = 0;
  bool is_news = false;  // no leader has listed it before
};

// What one run of `perch patch` has last said of itself.
struct PatchRun {
  std::string id;  // of its claim
  std::string by;
  uint64_t run = 0;
  std::string report;  // as JSON
  int64_t unix_ms = 0;
};

// For the leader's log.
std::string log_line(const Event& event);

// Like all of the leader's picture, these may be ahead of etcd.
class Events {
 public:
  static constexpr size_t kKept = 20'000;
  static constexpr size_t kKeptOfSessions = 32;  // for each customer, so that none pushes out another's

  static constexpr size_t kKeptOfSite = 1024;  // that are of no customer, however many others follow
  static constexpr size_t kKeptPatchRuns = 10;

  void add(Time now, Event event);

  // Replaces what the latest run has said, if it is the same.
  void note(PatchRun run);

  // For a move whose end the owner reported before the gate did.
  void add_pause(const std::string& customer, Duration pause);

  // What earlier leaders have stored. The lists are in order.
  struct Past {
    std::deque<Event> events;
    std::vector<SessionEvent> of_sessions;
    std::deque<Event> of_site;
    std::deque<PatchRun> patch_runs;
    uint64_t last = 0;
    uint64_t last_forgotten = 0;
    Time has_sessions_since{};
  };

  // Puts those before this leader's.
  void restore(Past past);

  // Returns those that are not known yet. They are listed from the next number_reported() on.
  std::vector<SessionEvent> take_report(Time now, const Customer& customer,
                                        const proto::SessionEvents& reported);
  // Once many more have been deleted, as a follower may not have read them yet.
  void forget_sessions_of(CustomerId customer);

  // For the store, which calls them together, so that no number is shown that etcd does not have. The first
  // returns the news, and the second the lowest number in recent() that is new or changed.
  std::vector<SessionEvent> number_reported();
  std::optional<uint64_t> take_first_changed() { return std::exchange(first_changed_, std::nullopt); }

  bool take_patch_news() { return std::exchange(has_patch_news_, false); }

  [[nodiscard]] const std::deque<Event>& recent() const { return recent_; }
  [[nodiscard]] const std::deque<Event>& of_site() const {
    return of_site_;
  }  // the later are in recent() too
  [[nodiscard]] const std::deque<PatchRun>& patch_runs() const { return patch_runs_; }
  [[nodiscard]] const std::map<CustomerId, std::vector<SessionEvent>>& of_sessions() const {
    return of_sessions_;
  }
  [[nodiscard]] uint64_t last() const { return last_; }
  [[nodiscard]] uint64_t last_restored() const { return last_restored_; }
  [[nodiscard]] uint64_t last_forgotten() const { return last_forgotten_; }

 private:
  void keep(SessionEvent event);
  void note_forgotten(const SessionEvent& event);
  void note_change(const Event& event);

  std::deque<Event> recent_;
  std::deque<Event> of_site_;
  std::deque<PatchRun> patch_runs_;
  bool has_patch_news_ = false;
  std::map<CustomerId, std::vector<SessionEvent>> of_sessions_;
  std::map<CustomerId, std::vector<SessionEvent>> reported_;  // not numbered yet
  uint64_t last_ = 0;                                         // both kinds are numbered together
  std::deque<CustomerId> deleted_;
  uint64_t last_restored_ = 0;
  uint64_t last_forgotten_ = 0;
  std::optional<uint64_t> first_changed_;
  Time has_sessions_since_{};  // a later change that we do not have has never been listed
};

}  // namespace perch::controller
