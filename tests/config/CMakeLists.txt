perch_tests(config USES config PkgConfig::re2 absl::strings)
