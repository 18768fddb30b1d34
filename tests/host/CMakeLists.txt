perch_tests(host USES host sandbox_net)
