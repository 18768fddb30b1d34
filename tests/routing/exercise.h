#pragma once

// Does random things to a table, to any copies of it and to the model, and fails the test if they disagree.

#include <list>
#include <set>

#include "dice.h"
#include "fixtures.h"
#include "model.h"

namespace perch::routing::testing {

class Exercise {
 public:
  // Routes are drawn from about `prefixes` prefixes.
  Exercise(uint64_t seed, size_t prefixes);

  Table& original() { return tables_.front(); }

  PullLimit pull_limit{0};  // its bytes and cost; the prefixes are drawn

  // From here on it must give the same answer as the original to every call.
  void add_copy(Table copy);
  // The newest copy becomes the original.
  void retire_all_but_newest();

  void step();
  void reconnect();  // some peer holds nothing again, and is owed the table

  // Lets all work finish and all peers catch up, and compares everything with the model.
  void settle();

  // Removes every peer and local route.
  void empty();

 private:
  struct Session {
    AdjRibOut sent;
    bool slow = false;
    bool refreshing = false;
    std::set<Prefix> to_be_resent;
  };

  void on_all(absl::FunctionRef<void(Table&)> call);
  void compare_copies();
  void compare_routes(const std::map<Prefix, Model::Decision>& best);
  void compare_lookups(const std::map<Prefix, Model::Decision>& best);

  void add_peer();
  void remove_peer(PeerId peer);
  void configure();
  void announce(PeerId peer);
  void withdraw(PeerId peer);
  void change_rules(PeerId peer);
  void change_view(PeerId peer);
  void refresh(PeerId peer);
  void go_down(PeerId peer);
  void restart_gracefully(PeerId peer);
  void pull(PeerId peer, size_t limit);
  void receive(Session& session, const Batch& batch);

  std::vector<Prefix> some_prefixes();
  Policy some_policy();
  ImportRules some_rules();

  Dice dice_;
  std::list<Table> tables_;
  Model model_;
  std::map<PeerId, std::vector<Model::Key>> being_discarded_;
  std::map<PeerId, Session> sessions_;
  ByFamily<std::vector<Prefix>> prefixes_;
  std::vector<Policy> policies_;
  std::vector<Attributes> attributes_;
  uint32_t peers_added_ = 0;
};

}  // namespace perch::routing::testing
