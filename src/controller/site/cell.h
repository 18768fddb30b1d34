#pragma once

// The leader's picture of its site, which the parts of the leader share.
//
// A decision is made in memory and written to the ledger in the same step, so the next decision can build on
// it at once. Nothing is ever rolled back: if a write fails, the whole picture is thrown away with the
// leadership. What makes that safe is that nodes are told only `committed` and `Customer::committed`, and
// that API clients are answered, and events logged, only behind the ledger.

#include "config/tenant_names.h"
#include "controller/site/bypasses.h"
#include "controller/site/incidents.h"
#include "controller/site/switches.h"
#include "controller/site/term_pace.h"
#include "controller/store/ledger.h"
#include "node/longest_pauses.h"

namespace perch::controller {

struct Cell {
  Cell(runtime::Network& network, Ledger& ledger, const Stored& stored);

  [[nodiscard]] Time now() const { return network.now(); }
  Customer* find(CustomerId id);
  Customer* find(const std::string& name);  // or a border
  std::map<std::string, CustomerId>& index_for(std::string_view name) {
    return config::is_border_name(name) ? border_ids : ids;
  }

  // No config has ever been stored. Nodes that hold customers all the same are waiting for `perch restore`.
  [[nodiscard]] bool is_blank() const { return site_revision == Revision{}; }
  [[nodiscard]] bool has_lost_config() const { return is_blank() && !reported_terms.empty(); }

  // Counts the site's changes too.
  [[nodiscard]] Revision revision_of(const Customer& customer) const;

  // Its term is from before etcd lost writes, and it has not been seen to run any config stored since. So it
  // may be running with other config than the stored one, or not at all.
  [[nodiscard]] bool predates_era(const Customer& customer) const;

  // Writes the customer's term record.
  void save(Customer& customer);
  void save(const Node& node) { ledger.put(keys::node(node.name()), node.record); }

  void save_era() { ledger.put(keys::kEra, era); }

  // Makes the customer's present state the committed one, when the writes so far have been committed.
  void publish(Customer& customer);

  void replan_customers_of(const Node& node) { to_plan.insert(node.customers.begin(), node.customers.end()); }

  // Has the next sweep plan them, which is within a second.
  void unsettle(Customer& customer);
  void unsettle_all();

  // Its line is written when the writes of this step have been committed, or never.
  void log(Event event);

  runtime::Network& network;
  Ledger& ledger;
  const security::Introducer* credentials = nullptr;  // the leader's, if the site has certificates
  std::string build;                                  // the leader's
  std::function<Result<>(Format, bool must_all_answer)> check_controllers_read = [](auto...) { return Ok{}; };
  Fleet fleet;
  Switches switches;
  Bypasses bypasses;
  Events events;
  Incidents incidents;
  node::LongestPauses pauses;  // not stored: the I/O nodes tell each leader of theirs
  Totals totals;
  Histogram outages;
  uint64_t plans = 0;            // of one customer each
  uint64_t found_by_resync = 0;  // those that had work to do, of which no change had given notice

  std::shared_ptr<const config::Site> site;
  Revision site_revision{};
  std::shared_ptr<const config::TenantNames> tenant_names;  // never null
  std::map<CustomerId, Customer> customers;
  std::map<std::string, CustomerId> ids;  // of those that are not deleted, and are no borders
  std::map<std::string, CustomerId> border_ids;

  // As much of the catalog as etcd is known to have.
  struct Committed {
    Revision revision{};
    std::shared_ptr<const config::Site> site;
  } committed;

  // The list of switches that I/O nodes may be sent, and the version that is on its way to being it.
  struct {
    uint64_t version = 0;
    uint64_t next_version = 0;
    proto::FromController message;
  } committed_switches;

  Time leads_since = now();
  Time diverged_at = Time::min();  // when any copy last did

  std::set<std::string> controller_racks;
  std::set<std::string> vital_racks;  // without one of which the controllers have no majority

  std::map<MacAddress, Epoch> vacated_macs;  // as in VacatedRecord

  EraRecord era;
  bool deletes_strays = false;                // it is committed that the site is not blank
  std::map<CustomerId, Term> reported_terms;  // of earlier eras, by their gates; see catalog/eras.h

  // Those that hosts have reported while the site was blank, by their places in Borders::addresses.
  struct RunningBorder {
    CustomerId id{};
    config::Identity identity;
  };
  std::map<size_t, RunningBorder> reported_borders;

  std::set<CustomerId> to_plan;
  std::set<CustomerId> unsettled;  // all that wait for anything, and those that have lately changed
  std::set<CustomerId> unwell;     // when they last came to rest; see well_customers.h
  std::set<CustomerId> isolated;   // have crashed a host, or have a solo in a term
  std::set<CustomerId> to_dispatch;
  std::set<CustomerId> moving;
  std::set<CustomerId> awaiting_trials;
  std::set<CustomerId> recovering;
  std::set<CustomerId> starting;  // in a first term or one for a new standby, which has not begun but can
  std::set<std::pair<int64_t, CustomerId>> in_line;  // to be given one; by `place_in_line`
  std::set<CustomerId> failing_over;                 // planned at the next tick
  TermPace pace;
};

}  // namespace perch::controller
