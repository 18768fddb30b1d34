add_library(poison MODULE poison.cc)
set_target_properties(poison PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
