#pragma once

// Tells a gate whether the trouble on its path to a switch is its own.
//
// A switch that falters for everybody looks to each node like a fault of its own path, and on a busy machine
// the nodes notice at different times. So the gate asks its standbys about the very interval in which its
// probes went missing, and one answers only if all of its own came back then. Until that answer the gate does
// nothing for any customer, so a common fault costs it no work either.
//
// As a rule the standby must be clean. A gate that loses half cannot wait for that, and says since when it
// has. A standby whose own losses are over then answers too.

#include <map>

#include "io/underlay/reachability.h"
#include "node/fabric.h"

namespace perch::io {

class PathComparison {
 public:
  PathComparison(Reachability& paths, node::Fabric& fabric) : paths_(paths), fabric_(fabric) {}

  void add_standby(const ownership::Process& standby) { standbys_.insert_or_assign(standby.node, standby); }

  // For a `path_question` or a `path_answer` of another I/O node.
  void on_record(Time now, node::Link& from, const wire::Record& record);

  // At a standby: takes out of a gate's complaint the lost switches that this node reaches, but not provably
  // better.
  void discount_losses(Time now, Incarnation gate, std::vector<Ipv4Address>& lost);

  // Call it after Reachability::poll(), which it needs no deadline beside.
  void poll(Time now);

  // Another node has lately done better than this one, by the word of routers that count for the customer.
  [[nodiscard]] bool is_outdone_for(CustomerId customer, Ipv4Address its_switch) const {
    return verdicts_.contains({its_switch, CustomerId{}}) || verdicts_.contains({its_switch, customer});
  }
  [[nodiscard]] bool is_outdone(Ipv4Address its_switch) const {
    const auto found = verdicts_.lower_bound({its_switch, CustomerId{}});
    return found != verdicts_.end() && found->first.first == its_switch;
  }

  // At a standby: it has lately told a gate that its own path has mended, and that still holds.
  [[nodiscard]] bool has_vouched_for(Time now, CustomerId customer, Ipv4Address its_switch) const;

  // Rises whenever is_outdone_for() changes.
  [[nodiscard]] uint64_t version() const { return version_; }

  // Whether it has come to hold for some switch since the last call.
  [[nodiscard]] bool take_new_verdict() { return std::exchange(has_new_verdict_, false); }

 private:
  // By the asker's clock. The answer repeats it.
  struct Question {
    Time troubled_since{};
    Time asked_at{};
    Time heavy_since{};  // Time{} unless it is losing half. An older release leaves it out.
  };

  struct Answer {
    Question question;
    Time arrived_at{};
  };

  // A question that this node will answer if its spot check loses nothing.
  struct Checking {
    ownership::Process gate;
    Question question;
    Time since{};
  };
  struct Complaint {
    Time first_at{};
    Time last_at{};
  };

  using Subject = std::pair<Ipv4Address, CustomerId>;  // no customer: everybody

  void send(node::Link& to, wire::RecordKind kind, Subject subject, Question question);
  void ask(Time now, Ipv4Address its_switch, Time troubled_since);
  void answer_after_spot_checks(Time now);
  void weigh_answers(Time now);

  Reachability& paths_;
  node::Fabric& fabric_;
  std::map<std::string, ownership::Process> standbys_;
  std::map<Ipv4Address, Question> asked_;
  std::map<Subject, Answer> answers_;
  std::map<Subject, Time> verdicts_;  // until when each holds
  std::map<std::pair<Incarnation, Ipv4Address>, Complaint> complaints_;
  std::map<Ipv4Address, Time> vouched_at_;  // for a mended path
  std::map<std::pair<Incarnation, Ipv4Address>, Checking> checking_;
  uint64_t version_ = 0;
  bool has_new_verdict_ = false;
};

}  // namespace perch::io
