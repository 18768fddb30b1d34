perch_library(runtime USES base spdlog::spdlog Threads::Threads)
