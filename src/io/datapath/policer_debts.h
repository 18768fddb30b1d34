#pragma once

#include "fib/fib.h"
#include "io/customer.h"

namespace perch::io {

// How far ahead of `now` the buckets of the customer's table are paid, which its sandbox cannot know. Those
// that are full are left out.
void write_policer_debts(Time now, const fib::Fib& fib, const Customer& customer, proto::Counts& counts);

}  // namespace perch::io
