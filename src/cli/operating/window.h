#pragma once

// The end of a maintenance window, as an operator writes it.

#include <chrono>
#include <string>

namespace perch::cli {

using WallClock = std::chrono::system_clock;

// Takes 05:00, 2027-01-11T05:00 or +4h. A time may have seconds, and ends in Z or an offset unless it is
// local. Throws a Failure unless it lies ahead.
WallClock::time_point parse_end_of_window(const std::string& text, WallClock::time_point now);

// With its offset from UTC.
std::string format_local_time(WallClock::time_point time);

}  // namespace perch::cli
