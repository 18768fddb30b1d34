# A shard for each test, as the longest take most of a minute.
perch_tests(twins SHARDS 14 USES sim)
target_include_directories(twins_test PRIVATE ..)
