#pragma once

#include "config/site.h"

namespace perch::cli {

// What an ASBR adds to its own config to peer with the site's borders. It names no customer.
std::string asbr_config(std::string_view daemon, const config::Site& site, const config::BorderPeer& asbr);

}  // namespace perch::cli
