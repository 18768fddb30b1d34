#pragma once

// A circuit with `shutdown` stays in the stored config, where it keeps its VNI, but nodes are not told of it.
// So no code on the path of a packet needs to know the key. See journal/operator-commands.md.

#include "config/customer.h"

namespace perch::config {

// Null if the address is on no circuit that is shut down. `circuit_name` is as in Neighbour.
const Circuit* shut_circuit_of(const Customer& customer, const IpAddress& address,
                               const std::string& circuit_name);

// Without the circuits that are shut down, their neighbours and their next hops.
Customer in_service(Customer customer);

// The same, with no copy unless a circuit is shut down. `stored` must outlive it.
class InService {
 public:
  explicit InService(const Customer& stored) : stored_(stored) {
    if (std::ranges::any_of(stored.circuits, &Circuit::shutdown)) reduced_ = in_service(stored);
  }

  const Customer& operator*() const { return reduced_ ? *reduced_ : stored_; }
  const Customer* operator->() const { return &**this; }

 private:
  const Customer& stored_;
  std::optional<Customer> reduced_;
};

}  // namespace perch::config
