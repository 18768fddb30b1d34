#pragma once

#include "base/address.h"

namespace perch {

struct Datagram {
  Endpoint peer;  // where it came from, or is going
  Bytes bytes;
};

}  // namespace perch
