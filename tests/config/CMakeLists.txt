perch_tests(config USES config)
