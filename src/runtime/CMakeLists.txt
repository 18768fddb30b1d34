perch_library(runtime USES base security spdlog::spdlog Threads::Threads)
