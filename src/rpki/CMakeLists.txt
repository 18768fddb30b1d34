perch_library(rpki USES base config)
