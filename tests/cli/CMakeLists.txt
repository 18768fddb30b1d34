foreach(library poison other_release)
  add_library(${library} MODULE ${library}.cc)
  set_target_properties(${library} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
endforeach()

add_executable(incompatible_perchd incompatible_release.cc ${CMAKE_SOURCE_DIR}/src/daemon/main.cc)
target_link_libraries(incompatible_perchd PRIVATE daemon manual)
set_target_properties(incompatible_perchd PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_executable(other_perchd other_build.cc ${CMAKE_SOURCE_DIR}/src/daemon/main.cc)
target_link_libraries(other_perchd PRIVATE daemon manual other_bgp)
set_target_properties(other_perchd PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
