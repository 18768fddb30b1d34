perch_tests(controller SHARDS 6 USES bgp controller io node sim support)
target_sources(api_fuzz PRIVATE test_site.cc scripted_node.cc)
target_link_libraries(api_fuzz PRIVATE GTest::gtest)
