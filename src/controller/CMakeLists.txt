perch_library(controller HEADERS program USES base bgp config forwarding node ownership proto runtime security nlohmann_json::nlohmann_json spdlog::spdlog absl::strings
                              absl::btree PkgConfig::xxhash PkgConfig::zstd)
