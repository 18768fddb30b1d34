#pragma once

// A journal batch: where the batch starts; each input, behind the time since the one before; a zero; the
// outcome; and a seal. Only the build that wrote a batch reads it, so its layout is no part of any format.

#include "base/result.h"
#include "forwarding/meters.h"
#include "sandbox/input.h"

namespace perch::sandbox {

// A sandbox's clock starts here and cannot reach the end, so sums of times never overflow.
inline constexpr Time kBirth{1h};
inline constexpr Time kEndOfTime{100 * 365 * 24h};

// How far a control plane has come.
struct Progress {
  uint64_t inputs = 0;
  Time time = kBirth;  // of the last input

  bool operator==(const Progress&) const = default;
};

struct Outcome {
  uint64_t digest = 0;
  Time clock{};  // the owner's, when it closed the batch
  std::optional<forwarding::Meters> meters;
  bool has_bad_segments = false;  // whose checksum or signature was wrong
};

class JournalWriter {
 public:
  void add(const Progress& before, Time time, const Input& input);
  [[nodiscard]] Buffer close(const Progress& now, const Outcome& outcome);
  [[nodiscard]] bool empty() const { return batch_.empty(); }

 private:
  void open(const Progress& start);

  Buffer batch_;
};

// Its frames point into the bytes that it was read from.
struct Batch {
  Progress start;
  std::vector<std::pair<Time, Input>> inputs;
  Outcome outcome;
};

Result<Batch> read_batch(Bytes bytes);

}  // namespace perch::sandbox
