perch_library(io USES base config wire ownership node absl::strings)
