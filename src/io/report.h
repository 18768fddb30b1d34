#pragma once

#include "io/customer.h"
#include "proto/control.pb.h"

namespace perch::io {

// What the leader is told of a customer, but for its load, which changes all the time.
proto::GateReport report_of(const Customer& customer);

}  // namespace perch::io
