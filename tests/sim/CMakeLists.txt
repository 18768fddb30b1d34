file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
add_library(sim STATIC ${sources})
target_link_libraries(sim PUBLIC controller host io lab support)

add_executable(perch-sim main.cc)
target_link_libraries(perch-sim PRIVATE sim CLI11::CLI11)

file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
add_executable(sim_test ${tests})
target_link_libraries(sim_test PRIVATE sim GTest::gmock GTest::gtest_main)
set_target_properties(sim_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
perch_add_shards(sim 12)
