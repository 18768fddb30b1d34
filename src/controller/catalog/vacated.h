#pragma once

// VNIs and addresses that a customer has given up. A gate that has not heard so would still take their frames
// for that customer, so no other may have them until every gate of its terms has heard, or is gone.
//
// Route targets are held too, and for longer: the reflectors may keep the customer's routes for 120 s after
// its sandbox has stopped sending them, and another customer that took the target would import those. So is a
// deleted customer's label at its address, to which whoever keeps such a route goes on sending.
//
// When etcd has lost writes, the I/O nodes tell what those writes held. If one of them cannot, every label
// and target is held that somebody else may have had: all but those that follow from a new customer's id.

#include "config/document.h"
#include "controller/catalog/target_users.h"
#include "controller/site/cell.h"

namespace perch::controller {

class Vacated {
 public:
  // The key of a record that stands for any customer. Its target and its label are placeholders, which
  // expire as real ones do.
  static constexpr CustomerId kUnknown{UINT32_MAX};

  Vacated(Cell& cell, std::map<CustomerId, VacatedRecord> records);

  // Call before the customer changes to `next`, which is null if it is being deleted.
  void note(const Customer& customer, const config::Customer* next, Revision revision);

  // Fails if `customer` wants something that is not free yet.
  Result<> check(const config::Customer& customer, CustomerId id) const;

  // Fails if an edited customer takes a route target that is not free yet.
  [[nodiscard]] std::optional<TargetConflict> check_targets(std::span<const CustomerEdit> edits) const;

  // Whether every route target that is new in `next` is held because this very customer gave it up.
  [[nodiscard]] bool takes_only_its_own(const Customer& customer, const config::Customer& next) const;

  // Whether `customer`, if created by that revision, had all its route targets until the one before deleted
  // it.
  [[nodiscard]] bool returns_at_once(const config::Customer& customer, Revision created) const;

  // Fails if a new customer would get the packets that are still sent to a deleted one.
  [[nodiscard]] std::optional<config::Problem> check_label(const config::Customer& customer) const;

  // Keeps each customer that has never had a term from starting while it uses anything that is not free yet.
  // Only an Edit that `replaces` stores such a customer, or any while unknown ones are held. One that
  // predates the era gets no new term either, and its hosts take no config that adds a route target.
  void hold_back_heirs();
  void review_heirs();

  // Those that wait for each other's route targets.
  [[nodiscard]] std::vector<CustomerId> deadlocked_heirs() const;

  // The silent hosts of such an heir that is down. What it holds is not free until they are certainly gone.
  [[nodiscard]] std::vector<Process> hosts_to_fence(const Customer& heir) const;

  // For a backup, and from one that is restored to a blank site.
  [[nodiscard]] std::vector<config::Hold> holds() const;
  void restore(const std::vector<config::Hold>& holds);

  // Holds whatever a gate has known a customer to have, and the stored config does not give it.
  void hold_lost(config::Hold claim);

  // An I/O node has ended, and with it what it knew of the lost writes.
  void hold_unknown();
  [[nodiscard]] bool holds_unknown() const { return records_.contains(kUnknown); }

  // Fails if a customer that runs takes a route target which that node may have known of.
  [[nodiscard]] std::optional<config::Problem> check_unknown(const Customer& customer,
                                                             const config::Customer& next) const;

  // Null if every gate has heard.
  [[nodiscard]] const Process* awaited_gate() const;

  // A deleted customer may go on routing until all its I/O nodes have let it go, or all its hosts have.
  struct Deletion {
    std::string customer;
    Revision revision{};
    std::set<std::string> nodes;  // the I/O nodes that are awaited
    Time at = Time::min();        // unless an earlier leader made it
  };
  [[nodiscard]] std::vector<Deletion> deletions_not_in_effect() const;

  void tick();

  [[nodiscard]] const std::map<CustomerId, VacatedRecord>& records() const { return records_; }

 private:
  struct Dismissal {
    Time at;
    std::vector<Process> hosts;
  };

  using Targets = std::set<config::ExtendedCommunity>;

  // So that checking one customer does not take a pass over all the records.
  template <class Key>
  using Index = std::set<std::pair<Key, CustomerId>>;
  template <class Key>
  [[nodiscard]] std::map<CustomerId, const VacatedRecord*> find(const Index<Key>& index,
                                                                const Key& key) const;
  void add_to_indexes(CustomerId id);

  [[nodiscard]] bool may_be_held_back(const Customer& customer) const;
  [[nodiscard]] TargetUsers former_users(Revision since = {}) const;
  [[nodiscard]] Targets known_targets() const;
  [[nodiscard]] std::string doubt_about_targets(const config::Customer& customer, const Targets& known) const;
  [[nodiscard]] std::string doubt_about_label(const Customer& customer) const;
  [[nodiscard]] bool has_heard(const Process& gate, CustomerId id, Revision revision) const;
  [[nodiscard]] Duration let_go_for(CustomerId id, const VacatedRecord& record);

  Cell& cell_;
  std::set<CustomerId> heirs_;
  std::map<CustomerId, VacatedRecord> records_;
  Index<std::optional<Ipv4Address>> by_address_;
  Index<Vni> by_vni_;
  Index<std::string> by_name_;
  std::map<CustomerId, Dismissal> dismissals_;  // not stored, so a new leader goes by the I/O nodes alone
  std::map<CustomerId, Time> let_go_at_;        // not stored, so a new leader waits the whole time again
};

}  // namespace perch::controller
