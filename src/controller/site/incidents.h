#pragma once

// What has gone wrong lately, and for whom. Each fact is recorded when the leader learns it, and nothing is
// worked out afterwards from events, which are forgotten. event_store.h keeps them for the next leader.

#include "controller/site/events.h"

namespace perch::controller {

// What a customer went through, from the least to the worst.
enum class Effect : uint8_t { lost_protection, failed_over, was_down, lost_sessions, is_down };

struct Victim {
  Effect effect{};  // these two leave out an outage that has yet to end
  Duration outage{};
  std::optional<Time> down_since;
  std::map<uint64_t, uint32_t> lost_sessions;  // by SessionEvent::id
  std::set<uint64_t> losses;                   // see Loss::key
};

struct Incident {
  uint64_t id = 0;
  std::optional<int64_t> unix_ms;  // of its beginning, from when it is first stored or shown
  Time began_at{};
  Time ended_at{};
  std::map<std::string, std::string> faults;  // by node or path, as only a node's last state is named
  std::set<std::string> blamed;  // by its victims' members, in case the node was back before we missed it
  bool has_path_failed = false;
  std::map<std::string, Victim> victims;

  void shift(Duration by);
};

// A customer's term has lost a member.
struct Loss {
  std::string customer;
  uint64_t key = 0;  // the same when the next leader finds the same loss
  std::string cause;
};
Loss loss_of(const Customer& customer, const Process& member, std::string cause);

class Incidents {
 public:
  // No fault makes an incident unless a customer feels it.
  void note_node_fault(Time now, const std::string& node, const std::string& text);
  // Takes what any event says of a path's fault or a customer's deletion.
  void note(Time now, const Event& event);

  void note_lost_protection(Time now, const Loss& loss);
  void note_failover(Time now, const Loss& loss, Duration took);
  void note_stall(Time from, Time to, const Loss& loss);  // as its gate has measured it
  void note_if_lost_sessions(const SessionEvent& change);

  // To be repeated while it lasts, as better evidence may give a later `since`.
  void note_outage(Time now, const std::string& customer, std::optional<Time> since,
                   const std::string& cause);
  void end_outage(Time now, const std::string& customer);

  void restore(Incident incident);
  // Of a leader that recorded no incidents.
  void replay(const Event& event);

  void date(Time now, int64_t unix_ms);

  // The ids of those that have changed or been dropped.
  std::set<uint64_t> take_changed();
  // Has the store take the changes with the next transaction. Returns whether there are any.
  bool await_changes() { return are_awaited_ = !changed_.empty(); }
  [[nodiscard]] bool are_awaited() const { return are_awaited_; }

  // The last ten, and older ones whose customers are still down. The oldest first.
  [[nodiscard]] const std::vector<Incident>& all() const { return incidents_; }

 private:
  struct Fault {
    Time at{};
    std::string subject;
    std::string text;
    bool is_of_path = false;
  };
  struct Outage {
    uint64_t incident = 0;
    Time first_seen_at = kNever;  // by this leader
    Duration seen_for{};
    std::optional<Time> failover_began_at;  // if it has not been seen down since
  };

  void note_fault(Fault fault);
  void add_fault(Incident& incident, const Fault& fault);
  bool claim_sessions(const SessionEvent& change);
  Incident* find_at(Time at, const std::string& victim = {});
  Incident& find_or_open(Time at, Time since, const std::string& customer);
  Victim& add_victim(Incident& incident, Time at, const Loss& loss, Effect effect);
  void retry_unclaimed(const std::string& customer);

  std::vector<Incident> incidents_;
  uint64_t last_id_ = 0;
  std::map<std::string, Outage> outages_;
  std::deque<Fault> unfelt_;  // so far
  std::map<std::string, std::vector<SessionEvent>>
      unclaimed_;                      // lost on paths, by no fault that is known so far
  std::set<uint64_t> earlier_losses_;  // recorded by other leaders
  std::set<uint64_t> changed_;
  bool are_awaited_ = false;
};

}  // namespace perch::controller
