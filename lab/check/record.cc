#include "lab/check/record.h"

#include <boost/pfr/core.hpp>

#include "base/overloaded.h"

namespace perch::lab {
namespace {

// Counters add up and durations are maxima, field by field, so that no new figure can be left out.
template <class T>
void merge_fields(T& into, const T& from) {
  constexpr Overloaded merge{[](uint64_t& a, uint64_t b) { a += b; },
                             [](Duration& a, Duration b) { a = std::max(a, b); },
                             [](Histogram& a, const Histogram& b) { a.merge(b); },
                             [](std::map<uint32_t, uint64_t>& a, const std::map<uint32_t, uint64_t>& b) {
                               for (const auto& [second, count] : b) a[second] += count;
                             }};
  [&]<size_t... I>(std::index_sequence<I...>) {
    (merge(boost::pfr::get<I>(into), boost::pfr::get<I>(from)), ...);
  }
  (std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
}

template <class T>
void extend(std::vector<T>& into, const std::vector<T>& from) {
  into.insert(into.end(), from.begin(), from.end());
}

}  // namespace

void Figures::merge(const Figures& other) { merge_fields(*this, other); }

uint64_t Figures::backbone_peak_per_s() const {
  uint64_t peak = 0;
  for (const auto& [second, count] : backbone_updates_by_second) peak = std::max(peak, count);
  return peak;
}

std::string_view to_string(Incident::Kind kind) {
  constexpr std::array kNames{"misdelivered",   "duplicated",         "corrupted",
                              "session_reset",  "unexplained_update", "wrong_route",
                              "stale_accepted", "late_frame",         "config_lost"};
  return kNames.at(raw(kind));
}

void LabFaults::merge(const LabFaults& other) { merge_fields(*this, other); }

void Record::merge(const Record& other) {
  for (const auto& [customer, figures] : other.customers) customers[customer].merge(figures);
  windows.resize(std::max(windows.size(), other.windows.size()));
  for (size_t i = 0; i < other.windows.size(); ++i) windows[i].merge(other.windows[i]);
  for (const auto& [key, figures] : other.site_windows) site_windows[key].merge(figures);
  flooding.merge(other.flooding);
  extend(losses, other.losses);
  extend(gaps, other.gaps);
  extend(outages, other.outages);
  extend(skipped_changes, other.skipped_changes);
  extend(incidents, other.incidents);
  std::ranges::stable_sort(incidents, {}, &Incident::at);
  for (const auto& [at, frames] : other.late_frames) late_frames[at] += frames;
  lab.merge(other.lab);
  load_time = std::max(load_time, other.load_time);
}

Figures Record::total() const {
  Figures total;
  for (const Figures& window : windows) total.merge(window);
  return total;
}

}  // namespace perch::lab
