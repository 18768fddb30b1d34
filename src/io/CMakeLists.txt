perch_library(io USES base config wire ownership node absl::strings)
target_compile_options(io PRIVATE ${PERCH_PARSER_OPTIONS})
