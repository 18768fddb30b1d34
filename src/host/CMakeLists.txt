perch_library(host USES base config wire ownership sandbox node)
