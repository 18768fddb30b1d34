perch_tests(tcp USES tcp)
