perch_tests(lab USES lab sandbox)
