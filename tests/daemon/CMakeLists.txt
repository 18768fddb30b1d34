perch_tests(daemon USES daemon)
