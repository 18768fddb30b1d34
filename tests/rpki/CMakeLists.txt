perch_tests(rpki USES rpki)
