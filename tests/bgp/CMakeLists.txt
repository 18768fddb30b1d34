add_library(bgp_sim STATIC sim/fake_router.cc sim/sim.cc)
target_include_directories(bgp_sim PUBLIC sim)
target_link_libraries(bgp_sim PUBLIC bgp absl::strings GTest::gtest)

perch_tests(bgp SHARDS 6 USES bgp_sim)
