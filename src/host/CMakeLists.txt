perch_library(host USES base config wire tcp ownership sandbox node)
