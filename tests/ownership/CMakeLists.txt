perch_tests(ownership USES ownership)
