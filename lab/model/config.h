#pragma once

// What the lab applies to Perch, as the `site` and the `customers` entries of a config document.

#include <nlohmann/json_fwd.hpp>

#include "lab/model/plan.h"
#include "lab/model/underlay.h"

namespace perch::lab {

// Counts a customer's config changes. Each version makes its sandbox announce a marker route of its own in
// place of the last one, so the reflectors can tell which version is in effect.
using ConfigVersion = uint32_t;

nlohmann::json site_config(const Plan& plan, const Underlay& underlay, uint32_t site);

// `held` gives it the preferred host that its group's `start_on` asks for.
nlohmann::json customer_config(const Plan& plan, const Underlay& underlay, CustomerIndex customer,
                               ConfigVersion version, bool held);

// The static route by which that version of a customer's config is known.
std::string marker_prefix(ConfigVersion version);

}  // namespace perch::lab
