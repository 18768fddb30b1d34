perch_library(forwarding USES base config wire routing tcp)
