perch_library(host HEADERS program USES base config wire tcp ownership sandbox node)
