perch_tests(routing USES routing PkgConfig::re2 absl::strings)
