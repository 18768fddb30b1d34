perch_library(wire USES base)
