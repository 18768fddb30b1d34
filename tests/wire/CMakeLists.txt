perch_tests(wire USES wire)
