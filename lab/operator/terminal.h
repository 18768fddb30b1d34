#pragma once

// Progress for the person who is watching, from any thread.

#include <string>

#include <fmt/format.h>

#include "base/time.h"

namespace perch::lab {

void say_line(const std::string& line);

template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  say_line(fmt::format(format, std::forward<Args>(args)...));
}

template <class... Args>
void say_at(Duration moment, fmt::format_string<Args...> format, Args&&... args) {
  say("{:7.2f} s  {}", to_seconds(moment), fmt::format(format, std::forward<Args>(args)...));
}

// On a terminal each status takes the place of the last. Anywhere else there is one every five seconds.
void show_status(const std::string& status);
bool status_is_due();

// 1,234,567
std::string grouped(uint64_t number);

}  // namespace perch::lab
