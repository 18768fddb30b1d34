#pragma once

// Chooses a node for one seat of one customer. journal/placement.md gives the reasons.
//
// A node must be up, undrained, speak the site's format and have room, and an I/O node must not have lost
// a switch of the customer's. Search::rank() orders those that are left. Its last resort is the cost, which
// is how much the customer would add to the unevenness of memory and load. The customer must be discharged,
// so that it is not counted against itself.

#include "base/result.h"
#include "controller/site/customer.h"

namespace perch::controller {

// A node must have been up this long before anything moves to it merely to improve matters.
inline constexpr Duration kSettled = 3s;

// A node is preferred for its group only until it has this much of the mean, in load and in seats.
inline constexpr double kGroupShare = 1.3;

// Who has the other seats. Any may be null.
struct Company {
  const Process* owner = nullptr;
  const Process* shadow = nullptr;
  const Process* gate = nullptr;

  const Process*& operator[](Seat seat) {
    return seat == Seat::owner ? owner : seat == Seat::shadow ? shadow : gate;
  }
};

struct Vacancy {
  Seat seat = Seat::owner;
  Company company;
  std::vector<std::string> excluded;
  bool may_use_drained = false;
  bool may_overcommit = false;
  bool may_lack_paths = false;
  bool may_be_cut_off = false;    // from the company
  bool must_be_no_worse = false;  // in its paths, than the seat's present holder
  bool may_be_overloaded = true;  // as a repair must take what there is
  bool ignores_groups = false;
};

// The load of the nodes in service that could have a seat of one kind.
struct LoadSpread {
  int64_t mean = 0;
  int64_t lightest = 0;
  int64_t heaviest = 0;

  static LoadSpread of(Seat seat, const Fleet& fleet);

  // Well above the mean, and enough to matter to any machine.
  [[nodiscard]] bool is_excessive(int64_t load) const;
};

// Whether the customer, which is discharged, would make the node's load excessive, or exceed its capacity. A
// shadow adds none.
bool would_overload(const Customer& customer, Seat seat, const Node& node, const Fleet& fleet);

// The part of a node's load that it shares with that partner; see Usage.
int64_t load_with(const Node& node, const std::string& partner);

// The memory that placement may fill.
int64_t capacity(const Node& host);

// Zero when the seats are in three failure domains; otherwise the higher, the more the loss of one would
// cost.
int rack_risk(const Company& company, const Fleet& fleet);

// All of that but for gate and shadow sharing a rack, after whose loss the owner and the standby go on.
constexpr int grave_part_of(int rack_risk) { return rack_risk & ~1; }

// The part that is for owner and shadow on one machine. It outweighs the rest.
int machine_risk(const Company& company, const Fleet& fleet);

// Whether the customer, which is discharged, is a border, and the other of its pair has a seat on the node.
inline bool meets_other_border(const Customer& customer, const Node* node) {
  return node != nullptr && customer.is_border() &&
         node->usage.borders_by_pair.contains(customer.config().pair());
}

// Why `node` cannot take the seat, if it cannot.
Result<> check_fit(const Customer& customer, const Vacancy& vacancy, const Node& node, const Fleet& fleet);

// Why `node`, which did fit, no longer does by what has been found of its links, if that is so.
std::optional<std::string> fault_of_links(const Customer& customer, const Vacancy& vacancy, const Node& node,
                                          const Fleet& fleet);

// The gate has at least the mean number of customers.
bool has_its_share(const Process& gate, const Fleet& fleet);

// An I/O node that has come back nearly empty, and should take a customer of `owner` over from `gate`. This
// goes by the number of customers; one that has few because they are busy is not idle.
const Node* idle_gate(const Process& gate, const Process& owner, const Fleet& fleet);
bool has_idle_gate(const Fleet& fleet);

// The best node, or what is lacking.
Result<Process> choose(const Customer& customer, const Vacancy& vacancy, const Fleet& fleet);

}  // namespace perch::controller
