#include "lab/check/progress.h"

namespace perch::lab {

void Progress::merge(const Progress& other) {
  for (const auto count : {&Progress::sessions, &Progress::established, &Progress::routes,
                           &Progress::routes_awaited, &Progress::packets_in_flight,
                           &Progress::configs_awaited, &Progress::packets_sent, &Progress::packets_lost,
                           &Progress::session_resets, &Progress::sessions_lost, &Progress::hold_expiries}) {
    this->*count += other.*count;
  }
  unconverged.insert(unconverged.end(), other.unconverged.begin(), other.unconverged.end());
  if (example.empty()) example = other.example;
}

}  // namespace perch::lab
