cmake_minimum_required(VERSION 3.25)
project(perch VERSION 0.4.0 LANGUAGES C CXX)

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled.cmake)
include(cmake/batches.cmake)
include(cmake/layers.cmake)
include(cmake/bpf.cmake)

enable_testing()

# Lowest layer first. A folder can include only the folders that it names in its own CMakeLists.txt.
foreach(folder
    proto
    src/base src/version
    src/config src/wire src/security src/manual
    src/fib src/routing src/rpki src/tcp
    src/bgp src/forwarding
    src/border
    src/sandbox src/ownership
    src/runtime
    src/ebpf src/evpn src/node
    src/controller src/host src/io src/offload
    src/cli src/daemon
    lab)
  add_subdirectory(${folder})
endforeach()

if(PERCH_TESTS)
  add_custom_target(units)  # all that CTest runs under the sanitizers
  add_library(test_main STATIC tests/main.cc)
  target_link_libraries(test_main PUBLIC GTest::gmock PRIVATE spdlog::spdlog)
  file(GLOB suites CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/CMakeLists.txt experiments/CMakeLists.txt)
  foreach(suite ${suites})
    get_filename_component(folder ${suite} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
  # All that the pytest suites run.
  add_custom_target(programs DEPENDS perch perchd perch-lab perch-sim print_table poison other_release other_perchd
                                     incompatible_perchd)
  include(cmake/threads.cmake)
endif()
