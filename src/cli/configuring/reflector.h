#pragma once

#include "config/document.h"

namespace perch::cli {

std::vector<std::string> reflector_daemons();

// A config that makes `daemon` the site's reflector at `address`, or its first if that is empty: a client for
// each sandbox, which is sent only the routes that it imports, and may announce only its own export targets.
// For a peer of the site's borders, those are the clients.
std::string reflector_config(std::string_view daemon, const config::Document& document,
                             std::string_view address);

}  // namespace perch::cli
