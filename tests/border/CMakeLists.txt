perch_tests(border SHARDS 4 USES border sandbox_net)
