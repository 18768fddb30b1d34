perch_tests(releases USES sim sandbox_net)
target_include_directories(releases_test PRIVATE ../sim)
target_compile_definitions(releases_test PRIVATE GOLDEN_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/golden")
