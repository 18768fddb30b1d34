#pragma once

// What an ASBR makes of a border's route, by docs/mpls-core.md.

#include "lab/check/update.h"

namespace perch::lab {

// eBGP carries only whether it is above the default. The lab's policies set none below.
constexpr uint32_t preference_at_asbr(uint32_t local_pref) { return local_pref > 100 ? 200 : local_pref; }

// Leaves the path as its sandbox had it. It is `foreign` unless it came as the manual says.
void import_at_asbr(Path& path, uint32_t site);

}  // namespace perch::lab
