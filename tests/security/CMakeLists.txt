perch_tests(security USES security node)
