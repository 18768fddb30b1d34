#include "lab/check/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/prefetch.h"

namespace perch::lab {
namespace {

constexpr size_t kSteps = 16;  // buckets for each doubling

size_t bucket_of(Duration sample) {
  const auto micros = static_cast<uint64_t>(std::max(sample, Duration{}) / 1us);
  if (micros < kSteps) return micros;
  const size_t shift = std::bit_width(micros) - std::bit_width(kSteps);
  return shift * kSteps + (micros >> shift);
}

Duration upper_edge(size_t bucket) {
  const size_t shift = bucket < kSteps ? 0 : bucket / kSteps - 1;
  return std::chrono::microseconds((bucket - shift * kSteps + 1) << shift);
}

}  // namespace

void Histogram::prefetch(Duration sample) const {
  if (const size_t bucket = bucket_of(sample); bucket < buckets.size()) prefetch_line(&buckets[bucket]);
}

void Histogram::add(Duration sample) {
  const size_t bucket = bucket_of(sample);
  if (bucket >= buckets.size()) buckets.resize(bucket + 1);
  ++buckets[bucket];
  max = std::max(max, sample);
}

void Histogram::merge(const Histogram& other) {
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  for (size_t i = 0; i < other.buckets.size(); ++i) buckets[i] += other.buckets[i];
  max = std::max(max, other.max);
}

uint64_t Histogram::count() const { return std::accumulate(buckets.begin(), buckets.end(), uint64_t{0}); }

Duration Histogram::quantile(double share) const {
  const auto rank =
      std::max<uint64_t>(1, static_cast<uint64_t>(std::ceil(share * static_cast<double>(count()))));
  uint64_t seen = 0;
  for (size_t i = 0; i < buckets.size(); ++i) {
    seen += buckets[i];
    if (seen >= rank) return std::min(upper_edge(i), max);
  }
  return max;
}

}  // namespace perch::lab
