add_library(poison MODULE poison.cc)
target_include_directories(poison PRIVATE ${re2_INCLUDE_DIRS})
set_target_properties(poison PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
