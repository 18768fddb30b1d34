perch_tests(tcp LABELS realtime USES tcp)
