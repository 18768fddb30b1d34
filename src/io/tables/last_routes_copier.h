#pragma once

// Passes a customer's last routes from its gate to an I/O node that joins in a recovery. No owner has them.
//
// The owner opens its stream to that node first, and so sends every change from then on. The node holds the
// stream back, fetches what is left of the last routes page by page, and then lets the stream overlay them as
// it did at the gate. The gate keeps nothing between two pages. spec/last_routes.pml has the model.

#include <deque>

#include "io/customer.h"

namespace perch::io {

class LastRoutesCopier {
 public:
  explicit LastRoutesCopier(node::Fabric& fabric) : fabric_(fabric) {}

  // At the gate. It says nothing unless it has what is asked for.
  void on_request(Time now, const node::Link& from, const Customer& customer, Epoch epoch,
                  fib::StreamNumber stream, const fib::PageRequest& request);

  // Asks for the next page of the customer's copy in its turn. Returns when to call it again.
  Time fetch(Time now, Customer& customer);

  // Applies the page that was asked for, and ends the copy after the last.
  Result<> on_page(Time now, Customer& customer, const fib::Page& page);

  void forget(const Customer& customer);

 private:
  struct Asked {
    Customer* customer = nullptr;
    Time until{};
  };

  // The customers that copy from one gate.
  struct Turns {
    std::vector<Asked> asked;
    std::deque<Customer*> waiting;
    absl::flat_hash_set<const Customer*> all;
  };

  void ask_in_turn(Time now, Incarnation gate);

  node::Fabric& fabric_;
  std::map<Incarnation, Turns> turns_;
};

}  // namespace perch::io
