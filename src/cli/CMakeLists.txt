perch_library(cli USES config security absl::strings PkgConfig::httplib)

add_executable(perch main.cc)
target_link_libraries(perch PRIVATE cli manual)
target_compile_definitions(perch PRIVATE PERCH_VERSION="${PROJECT_VERSION}")
