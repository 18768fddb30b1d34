perch_library(io HEADERS program_parser USES base config wire fib ownership evpn node absl::strings)
