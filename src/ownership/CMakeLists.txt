perch_library(ownership USES base wire proto security)
