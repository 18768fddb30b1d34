include(etcd/protocol.cmake)

perch_library(daemon HEADERS program USES controller host io offload node runtime security version etcd_protocol PkgConfig::httplib yaml-cpp
                          nlohmann_json::nlohmann_json)
include(web_files.cmake)

add_executable(perchd main.cc)
target_link_libraries(perchd PRIVATE daemon manual)

# glibc keeps what a departed sandbox freed. See journal/giving-memory-back.md.
if(NOT PERCH_SANITIZE AND NOT PERCH_FUZZ)
  find_library(JEMALLOC jemalloc REQUIRED)
  target_link_libraries(perchd PRIVATE ${JEMALLOC})
endif()

if(httplib_VERSION VERSION_GREATER_EQUAL 0.18)
  set_source_files_properties(http_server.cc PROPERTIES COMPILE_DEFINITIONS PERCH_HTTPLIB_TAKES_ADDRESSES)
endif()
