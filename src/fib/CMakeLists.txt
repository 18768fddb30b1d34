perch_library(fib HEADERS plain_parser USES base config wire)
