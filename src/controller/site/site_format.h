#pragma once

// Chooses the format that the whole site writes. It follows from the nodes' records and the config, so it is
// not stored.

#include "base/result.h"
#include "controller/site/cell.h"

namespace perch::controller {

// Of the formats that the config and every node with a customer allow, the one that the most nodes speak; of
// those, the newest.
SiteFormat choose_format(const Cell& cell);

}  // namespace perch::controller
