perch_library(support USES base controller)
