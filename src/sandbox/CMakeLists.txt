perch_library(sandbox USES base config wire routing rpki forwarding bgp border nlohmann_json::nlohmann_json PkgConfig::xxhash)
