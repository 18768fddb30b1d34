perch_tests(daemon LABELS realtime threaded USES daemon)
