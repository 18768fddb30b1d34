perch_library(io HEADERS program_parser USES base config wire ownership node absl::strings)
