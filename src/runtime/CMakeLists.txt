perch_library(runtime HEADERS program USES base wire security spdlog::spdlog Threads::Threads)
