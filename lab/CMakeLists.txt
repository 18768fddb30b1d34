perch_library(lab HEADERS program_parser USES base wire tcp runtime ebpf security yaml-cpp nlohmann_json::nlohmann_json PkgConfig::httplib
                  PkgConfig::zstd Threads::Threads)
perch_embed_bpf(lab port/card.bpf.cc ebpf lab)

add_executable(perch-lab main.cc)
target_link_libraries(perch-lab PRIVATE lab manual)
