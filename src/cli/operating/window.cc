#include "cli/operating/window.h"

#include <optional>
#include <regex>
#include <set>

#include <fmt/chrono.h>

#include "cli/failure.h"

namespace perch::cli {
namespace {

using namespace std::chrono;

// A patch that starts late must not take the end of tomorrow's window for that of today's.
constexpr hours kFarthestWithoutDate{12};

// When a clock shows that time: twice or never on the day that a local clock is changed.
std::set<std::time_t> moments_of(year_month_day date, seconds time, std::optional<seconds> offset) {
  const seconds shown = sys_days(date).time_since_epoch() + time;
  if (offset) return {(shown - *offset).count()};
  std::set<std::time_t> moments;
  for (const days near : {days(-1), days(1)}) {
    const std::time_t moment = shown.count() - fmt::localtime((shown + near).count()).tm_gmtoff;
    if (moment + fmt::localtime(moment).tm_gmtoff == shown.count()) moments.insert(moment);
  }
  return moments;
}

}  // namespace

WallClock::time_point parse_end_of_window(const std::string& text, WallClock::time_point now) {
  std::smatch parts;
  const auto number = [&](size_t part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  if (std::regex_match(text, parts, std::regex(R"(\+([1-9]\d{0,4})([smh]))")))
    return now + number(1) * (parts[2] == "s" ? 1s : parts[2] == "m" ? seconds(1min) : seconds(1h));
  const std::regex form(R"((?:(2[01]\d\d)-(\d\d)-(\d\d)[T ])?([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d))?)"
                        R"( ?(Z|([+-])(0\d|1[0-4]):?([0-5]\d))?)");
  if (!std::regex_match(text, parts, form)) {
    give_up(Cause::bad_input,
            "--until: {:?} is no time; write 05:00, 05:00Z, 05:00+01:00, 2027-01-11T05:00 or +4h", text);
  }
  const seconds time = hours(number(4)) + minutes(number(5)) + seconds(number(6));
  std::optional<seconds> offset;
  if (parts[7].matched) offset = (parts[8] == "-" ? -1 : 1) * (hours(number(9)) + minutes(number(10)));

  std::set<std::time_t> moments;
  if (parts[1].matched) {
    const year_month_day date = year(number(1)) / number(2) / number(3);
    if (date.ok()) moments = moments_of(date, time, offset);
    if (moments.empty()) give_up(Cause::bad_input, "--until: no clock here will show {}", text);
  } else {
    for (const int day : {-1, 0, 1, 2}) moments.merge(moments_of(floor<days>(now) + days(day), time, offset));
  }
  const auto next = moments.upper_bound(WallClock::to_time_t(now));
  if (next == moments.end())
    give_up(Cause::bad_input, "--until: {} has passed; it is {}", text, format_local_time(now));
  const WallClock::time_point end = WallClock::from_time_t(*next);
  if (!parts[1].matched && end - now > kFarthestWithoutDate) {
    give_up(Cause::bad_input,
            "--until: it is {}, so {} has passed or is over {} hours away; give the date if it is meant",
            format_local_time(now), text, kFarthestWithoutDate.count());
  }
  return end;
}

std::string format_local_time(WallClock::time_point time) {
  const std::tm local = fmt::localtime(WallClock::to_time_t(time));
  const int64_t offset_min = std::abs(local.tm_gmtoff) / 60;
  return fmt::format("{:%FT%T}{}{:02}:{:02}", local, local.tm_gmtoff < 0 ? '-' : '+', offset_min / 60,
                     offset_min % 60);
}

}  // namespace perch::cli
