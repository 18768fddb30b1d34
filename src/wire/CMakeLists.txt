perch_library(wire USES base absl::flat_hash_map)
