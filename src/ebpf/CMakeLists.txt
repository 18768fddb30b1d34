perch_library(ebpf HEADERS program USES base runtime PkgConfig::bpf)
