perch_library(forwarding HEADERS plain_parser USES base config wire fib routing tcp)
