perch_tests(host USES host)
