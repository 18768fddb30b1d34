perch_library(routing USES base config PkgConfig::re2 PkgConfig::xxhash)
