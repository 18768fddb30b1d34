perch_library(node USES base wire ownership proto runtime)
