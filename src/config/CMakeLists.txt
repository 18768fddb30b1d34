perch_library(config USES base nlohmann_json::nlohmann_json yaml-cpp PkgConfig::re2)
