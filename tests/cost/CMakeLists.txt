# The sanitizers distort both time and memory.
if(PERCH_SANITIZE OR PERCH_FUZZ)
  return()
endif()

find_library(JEMALLOC jemalloc REQUIRED)
add_executable(cost_fuzz main.cc actions.cc borders.cc configs.cc largest.cc rig.cc stopwatch.cc)
target_include_directories(cost_fuzz PRIVATE ../forwarding)
target_link_libraries(cost_fuzz PRIVATE sandbox bgp_sim runtime CLI11::CLI11 ${JEMALLOC})
set_target_properties(cost_fuzz PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

# Slow machines must pass too. The faults that these seeds found were over their bounds by far more than this.
file(STRINGS corpus seeds REGEX "^[0-9]+")
list(TRANSFORM seeds REPLACE " .*" "")
add_test(NAME cost_fuzz COMMAND cost_fuzz --slower 3 ${seeds})
add_test(NAME largest_configs COMMAND cost_fuzz --slower 3 --largest)
add_test(NAME largest_border COMMAND cost_fuzz --slower 3 --borders --largest 1 2 3)
set_tests_properties(cost_fuzz largest_configs largest_border PROPERTIES LABELS realtime)
