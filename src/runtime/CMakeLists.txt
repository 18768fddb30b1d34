perch_library(runtime HEADERS program USES base security spdlog::spdlog Threads::Threads)
