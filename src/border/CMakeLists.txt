perch_library(border USES base config routing tcp bgp nlohmann_json::nlohmann_json PkgConfig::xxhash)
