perch_tests(controller SHARDS 6 USES bgp controller io node support)
target_sources(controller_test PRIVATE ../sim/machine.cc ../sim/underlay.cc)
target_sources(api_fuzz PRIVATE test_site.cc scripted_node.cc ../sim/machine.cc ../sim/underlay.cc)
target_link_libraries(api_fuzz PRIVATE GTest::gtest)
