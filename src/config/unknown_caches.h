#pragma once

namespace perch::config {

// All that a leader with no site lists in proto::Lead::rpki_caches. An empty list means a site without
// caches.
inline constexpr const char* kUnknownRpkiCaches = "unknown";

}  // namespace perch::config
