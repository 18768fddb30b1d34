perch_library(cli HEADERS program USES ownership config security manual absl::strings PkgConfig::httplib)
set_source_files_properties(syntax.cc PROPERTIES COMPILE_DEFINITIONS PERCH_VERSION="${PROJECT_VERSION}")

add_executable(perch main.cc)
target_link_libraries(perch PRIVATE cli)
