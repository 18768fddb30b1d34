perch_library(node USES nlohmann_json::nlohmann_json base wire ownership proto runtime)
