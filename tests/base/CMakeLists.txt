perch_tests(base USES base config)
