perch_library(routing USES base config PkgConfig::xxhash)
