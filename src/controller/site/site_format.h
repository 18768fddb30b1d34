#pragma once

// Chooses the format that the whole site writes. It follows from the nodes' records and the config, so it is
// not stored.

#include "base/result.h"
#include "controller/site/cell.h"

namespace perch::controller {

// Of the formats that the config and every node with a customer allow, the one that the most nodes speak; of
// those, the oldest, so that the way back stays open until the config needs a later one.
SiteFormat choose_format(const Cell& cell);

// The oldest that holds the config of the site and of its customers.
Format format_of_config(const Cell& cell);

// Fails, naming one, if any node or controller could not work with config that needs this format.
Result<> check_spoken_by_all(const Cell& cell, Format format, bool must_all_answer);

// Says why a node that does not speak the site's format can be given no customer.
std::string format_mismatch(const Node& node, const Fleet& fleet);

}  // namespace perch::controller
