#pragma once

// Keeps a customer whose input kills hosts from killing the site.
//
// A host that crashes while working for a customer starts again and says so. After one such crash the
// customer's shadow runs in a solo: a process that a host starts for that customer alone, and which joins as
// a host of its own. So the second crash promotes it into a solo, and from then on it has no seat anywhere
// else.

#include "controller/planning/drains.h"

namespace perch::controller {

class Quarantine {
 public:
  Quarantine(Cell& cell, Drains& drains) : cell_(cell), drains_(drains) {}

  // May be repeated. It counts only if the process that crashed had been given the customer.
  void on_crash(const proto::Crash& crash, const std::string& host);

  // The same, by the word of a gate, which has it long before the host is back.
  void on_report(const proto::GateReport& report);

  // Lets the customer back among the others.
  void pardon(Customer& customer);
  void restore(const std::map<CustomerId, TermRecord>& of_backup);

  // Decides where solos are wanted, drains them with their hosts, and forgets those that are done.
  void tick();

  // Nothing until the first tick or while writes may be lost, so that a new leader stops no solo by not
  // knowing of it.
  void add_orders(const std::string& host, proto::Lead& lead) const;

  // Whether a solo that etcd does not know has been ordered, now or in writes that etcd may have lost.
  [[nodiscard]] bool may_join(const Process& solo, CustomerId id) const;

 private:
  void keep(Node& solo);
  void forget_ended_solos();
  void keep_unknown_solos(const Customer& customer);
  void add_solos(const Customer& customer);
  [[nodiscard]] bool is_wanted(const std::string& solo, CustomerId id) const;

  Cell& cell_;
  Drains& drains_;
  std::optional<std::map<std::string, std::set<CustomerId>>> wanted_;  // by host
};

}  // namespace perch::controller
