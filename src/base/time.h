#pragma once

#include <chrono>

namespace perch {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A monotonic clock with no now(): logic is handed the time. Times of different processes do not compare.
struct Monotonic {};
using Time = std::chrono::time_point<Monotonic, Duration>;

// The deadline of a timer that is not running.
inline constexpr Time kNever = Time::max();

constexpr double to_seconds(Duration d) { return std::chrono::duration<double>(d).count(); }
constexpr double to_millis(Duration d) { return std::chrono::duration<double, std::milli>(d).count(); }
constexpr Duration from_seconds(double s) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(s));
}

}  // namespace perch
