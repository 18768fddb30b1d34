perch_library(bgp USES base config)
