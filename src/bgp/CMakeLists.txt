perch_library(bgp USES base config routing tcp)
