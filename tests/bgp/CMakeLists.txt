perch_tests(bgp USES bgp absl::strings GTest::gtest)
target_sources(speaker_fuzz PRIVATE fake_router.cc sim.cc)
