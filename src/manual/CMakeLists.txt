perch_library(manual USES base absl::strings CLI11::CLI11)
