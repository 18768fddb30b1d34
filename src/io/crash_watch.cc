#include "io/crash_watch.h"

namespace perch::io {
namespace {

// A restart must still fit into the 6 s for which a hold time of 9 s can be relied on.
constexpr Duration kTimeForOthers = 3s;

}  // namespace

void CrashWatch::on_last_words(Time now, Incarnation host, bool conceal) {
  if (crashed_.try_emplace(host, now + kTimeForOthers).second && conceal) concealed_ = host;
}

Time CrashWatch::poll(Time now) {
  std::erase_if(crashed_, [now](const auto& entry) { return now >= entry.second; });
  if (concealed_ && !crashed_.contains(*concealed_)) concealed_.reset();
  Time next = kNever;
  for (const auto& [host, until] : crashed_) next = std::min(next, until);
  return next;
}

}  // namespace perch::io
