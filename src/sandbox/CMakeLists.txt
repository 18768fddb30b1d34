perch_library(sandbox USES base config wire routing forwarding bgp nlohmann_json::nlohmann_json PkgConfig::xxhash)
