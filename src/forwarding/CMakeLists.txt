perch_library(forwarding USES base config wire routing tcp)
target_compile_options(forwarding PRIVATE ${PERCH_PARSER_OPTIONS})
