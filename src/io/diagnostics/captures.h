#pragma once

// The customers whose frames an I/O node is capturing for `perch capture`.

#include "io/customer.h"
#include "node/query.h"

namespace perch::io {

class Captures {
 public:
  static constexpr size_t kMost = 16;

  // Starts the customer's capture, or renews it. False if there are too many.
  bool keep(Time now, Customer& customer);

  // The page that the query asks for, of a capture that is kept.
  static nlohmann::json read(Time now, const Customer& customer, const proto::Query& query);

  // Ends those that nobody has renewed. Returns when to call it again.
  Time poll(Time now);

 private:
  std::vector<Customer*> captured_;
};

}  // namespace perch::io
