perch_tests(io USES io)
