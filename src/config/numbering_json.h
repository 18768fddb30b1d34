#pragma once

#include <nlohmann/json.hpp>

#include "config/site.h"
#include "config/text.h"

namespace perch::config {

// The settings of a site that other sites must not collide with, as the API gives them.
inline nlohmann::json numbering_json(const Site& site) {
  nlohmann::json view{{"number", site.number},
                      {"asn", site.asn},
                      {"sandbox_addresses", to_string(site.core.sandbox_addresses.network())}};
  if (site.borders) {
    for (const Ipv4Address address : site.borders->addresses) view["borders"].push_back(to_string(address));
  }
  if (site.borders && site.borders->internet_targets) {
    const auto& [table, defaults, customers] = *site.borders->internet_targets;
    view["internet_targets"] = {to_string(table), to_string(defaults), to_string(customers)};
  }
  return view;
}

}  // namespace perch::config
