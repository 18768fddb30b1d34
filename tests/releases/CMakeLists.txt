perch_tests(releases USES sim sandbox_net)
target_include_directories(releases_test PRIVATE ../sim)
target_compile_definitions(releases_test PRIVATE GOLDEN_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/golden")

# See later_state_test.cc.
set(snapshot_of _ZN5perch7sandbox8Snapshot2ofENSt6chrono10time_pointINS_9MonotonicENS2_8durationIlSt5ratioILl1ELl1000000000EEEEEERKNS0_7Sandbox5StateE)
target_compile_definitions(releases_test PRIVATE SNAPSHOT_OF="${snapshot_of}")
target_link_options(releases_test PRIVATE LINKER:--wrap=${snapshot_of})
