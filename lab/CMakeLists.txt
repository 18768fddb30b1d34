perch_library(lab USES base wire tcp runtime security yaml-cpp nlohmann_json::nlohmann_json PkgConfig::httplib
                  PkgConfig::zstd Threads::Threads)
target_compile_options(lab PRIVATE ${PERCH_PARSER_OPTIONS})

add_executable(perch-lab main.cc)
target_link_libraries(perch-lab PRIVATE lab manual)
