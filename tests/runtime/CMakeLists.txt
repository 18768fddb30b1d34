perch_tests(runtime USES runtime)
