perch_tests(runtime LABELS realtime threaded USES runtime)
