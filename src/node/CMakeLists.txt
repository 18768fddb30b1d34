perch_library(node HEADERS program USES nlohmann_json::nlohmann_json base config wire ownership proto runtime)
