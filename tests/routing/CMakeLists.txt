perch_tests(routing USES routing)
