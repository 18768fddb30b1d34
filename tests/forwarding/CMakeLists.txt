perch_tests(forwarding USES forwarding)
