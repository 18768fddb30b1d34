perch_tests(evpn USES evpn absl::strings)
