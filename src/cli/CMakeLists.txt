perch_library(cli HEADERS program USES ownership bgp config security manual version absl::strings PkgConfig::httplib)

add_executable(perch main.cc)
target_link_libraries(perch PRIVATE cli)
