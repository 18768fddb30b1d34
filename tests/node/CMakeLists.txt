perch_tests(node USES node host io)
