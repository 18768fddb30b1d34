perch_tests(border USES border sandbox_net)
