perch_tests(lab LABELS realtime threaded USES lab sandbox)
target_compile_definitions(lab_test PRIVATE SCENARIO_DIRECTORY="${CMAKE_SOURCE_DIR}/scenarios")
