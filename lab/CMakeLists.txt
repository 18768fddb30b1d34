perch_library(lab HEADERS program_parser USES base wire tcp runtime security yaml-cpp nlohmann_json::nlohmann_json PkgConfig::httplib
                  PkgConfig::zstd Threads::Threads)

add_executable(perch-lab main.cc)
target_link_libraries(perch-lab PRIVATE lab manual)
