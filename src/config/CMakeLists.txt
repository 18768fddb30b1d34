perch_library(config USES base nlohmann_json::nlohmann_json PkgConfig::xxhash PkgConfig::yaml)
