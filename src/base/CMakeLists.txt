perch_library(base USES fmt::fmt Boost::headers absl::hash absl::flat_hash_map absl::flat_hash_set absl::btree
                        absl::inlined_vector absl::function_ref absl::strings)
