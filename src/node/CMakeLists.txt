perch_library(node USES nlohmann_json::nlohmann_json base config wire ownership proto runtime)
