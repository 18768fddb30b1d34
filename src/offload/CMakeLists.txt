perch_library(offload HEADERS program USES base runtime ebpf fib PkgConfig::mnl)
perch_embed_bpf(offload gate.bpf.cc ebpf base wire fib offload)
