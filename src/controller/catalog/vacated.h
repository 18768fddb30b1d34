#pragma once

// VNIs and addresses that a customer has given up. A gate that has not heard so would still take their frames
// for that customer, so no other may have them until every gate of its terms has heard, or is gone.
// A deleted customer itself may come back to them as soon as its hosts have let it go.
//
// Route targets are held too, and for longer: the reflectors may keep the customer's routes for 120 s.
// Another tenant's sandbox would refuse those of our sandbox, but other vendors' PEs neither name nor check a
// tenant. After that they are retired; see retired_targets.h. internet_holds.h has public prefixes and the
// Internet's targets.
//
// Packets name no tenant either. So a deleted customer's label, at its address, is held for as long as a
// route to it can live, and is then retired: it goes to no other tenant, as a restore may bring the first one
// back. Its config::public_label() goes with it.
//
// When etcd has lost writes, the I/O nodes tell which labels those gave out. If one of them cannot, every
// label is held that does not follow from a new customer's id.

#include "config/document.h"
#include "controller/catalog/internet_holds.h"
#include "controller/catalog/retired_targets.h"
#include "controller/catalog/target_users.h"
#include "controller/site/cell.h"

namespace perch::controller {

class Vacated {
 public:
  // The key of a record that stands for any customer. Its label is a placeholder, which expires as real ones
  // do.
  static constexpr CustomerId kUnknown{UINT32_MAX};

  Vacated(Cell& cell, std::map<CustomerId, VacatedRecord> records);

  // Call before the customer changes to `next`, and the site to `next_site`. Null stands for a deletion.
  void note(const Customer& customer, const config::Customer* next, const config::Site* next_site,
            Revision revision);

  // With a deleted customer's record, which outlives them; see last_counts.h.
  void store(CustomerId id, const LastCountsRecord& counts);
  void keep_counts(CustomerId id, const std::string& customer, Revision revision,
                   const LastCountsRecord& counts);  // in a record of their own

  [[nodiscard]] const RetiredTargets& retired_targets() const { return retired_targets_; }

  // Fails if `customer` wants something that is not free yet.
  Result<> check(const config::Customer& customer, CustomerId id) const;

  // Sandboxes know a PE by its address, and admit its packets for as long as its routes may live. So that
  // goes to no stranger who could have a route to one of them, as only a customer with partners can.
  Result<> check_address(const CustomerEdit& edit) const;

  // Of all that is held, or has been given up since that revision.
  [[nodiscard]] TargetUsers former_users(Revision since = {}) const;
  [[nodiscard]] InternetHolds internet_holds() const;

  // Whether every route target that is new in `next` is held because this very customer gave it up.
  [[nodiscard]] bool takes_only_its_own(const Customer& customer, const config::Customer& next) const;

  // Whether `customer`, if created by that revision, had all its route targets until the one before deleted
  // it.
  [[nodiscard]] bool returns_at_once(const config::Customer& customer, Revision created) const;

  // Fails if a new customer would get the packets that are still sent to a deleted one. One that `returns`,
  // by a restore or a rollback, may have a retired label: that way must stay open.
  [[nodiscard]] std::optional<config::Problem> check_label(const config::Customer& customer,
                                                           bool returns) const;

  // Whether a deleted customer had it there, as either of its labels.
  [[nodiscard]] bool has_label(Ipv4Address address, config::Label label) const {
    return !holders_of(address, label).empty();
  }

  // Keeps each customer that has never had a term from starting while it uses anything that is not free yet.
  // Only an edit that replaces another stores such a customer, or any while unknown labels are held. One that
  // predates the era gets no new term either.
  void hold_back_heirs();
  void review_heirs();

  // From a backup that is restored to a blank site.
  void restore(const std::vector<config::Hold>& holds);

  // Holds the label of a customer that a gate has served, if the stored config lacks that customer.
  void hold_lost(const config::Hold& claim);

  // An I/O node has ended, and with it what it knew of the lost writes.
  void hold_unknown();
  [[nodiscard]] bool holds_unknown() const { return records_.contains(kUnknown); }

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
  [[nodiscard]] std::map<CustomerId, VacatedRecord> stored_records() const;  // those, and all that is retired

 private:
  struct Dismissal {
    Time at;
    std::vector<Process> hosts;
  };

  using LabelAt = std::pair<std::optional<Ipv4Address>, std::optional<config::Label>>;

  // So that checking one customer does not take a pass over all the records.
  template <class Key>
  using Index = std::set<std::pair<Key, CustomerId>>;
  template <class Key>
  [[nodiscard]] std::map<CustomerId, const VacatedRecord*> find(const Index<Key>& index,
                                                                const Key& key) const;
  void add_to_indexes(CustomerId id);

  [[nodiscard]] std::set<CustomerId> holders_of(Ipv4Address address, config::Label label) const;
  [[nodiscard]] bool may_be_held_back(const Customer& customer) const;
  [[nodiscard]] std::string doubt_about_label(const Customer& customer) const;
  [[nodiscard]] bool has_heard(const Process& gate, CustomerId id, Revision revision) const;
  [[nodiscard]] Duration let_go_for(CustomerId id, const VacatedRecord& record);
  [[nodiscard]] bool have_hosts_let_go(CustomerId id, const VacatedRecord& record) const;
  void add(CustomerId id, VacatedRecord record);
  void retire(CustomerId id, VacatedRecord record);
  void keep_only_counts(CustomerId id);
  void forget_retired(CustomerId id);

  Cell& cell_;
  std::set<CustomerId> heirs_;
  RetiredTargets retired_targets_{cell_.ledger};
  std::map<CustomerId, VacatedRecord> records_;
  std::map<CustomerId, VacatedRecord> retired_;
  std::set<std::pair<Revision, CustomerId>> retired_by_age_;
  std::map<LabelAt, std::set<CustomerId>> labels_;  // of both kinds of record
  Index<std::optional<Ipv4Address>> by_address_;
  Index<uint64_t> by_circuit_;  // see nesting_order()
  Index<std::string> by_name_;
  std::map<CustomerId, Dismissal> dismissals_;  // not stored, so a new leader goes by the record alone
  std::map<CustomerId, Time> let_go_at_;        // not stored, so a new leader waits the whole time again
};

// Its `tenures`, and its `targets` as one more.
std::vector<config::Tenure> all_tenures_of(const VacatedRecord& record);

std::vector<config::Hold> holds_for_backup(const std::map<CustomerId, VacatedRecord>& records);

}  // namespace perch::controller
