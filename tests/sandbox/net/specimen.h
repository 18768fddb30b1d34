#pragma once

// What the fuzzers start from: a PE caught in the middle of its tables, and what happened to it next. A
// fuzzer's input is a list of edits to these, so its corpus outlives changes of format.

#include "net/net.h"

namespace perch::test {

struct Specimen {
  static const Specimen& get();

  [[nodiscard]] std::unique_ptr<sandbox::Sandbox> revive(Time now) const;

  std::vector<Buffer> chunks;
  std::vector<Buffer> batches;
  std::vector<Sent> frames;
};

// Takes a count and that many edits from `script`: each replaces, inserts or removes a byte, or cuts the end.
Buffer edited(Buffer bytes, Reader& script);

// The same for a chunk or a batch, which is sealed again so that the damage reaches its decoder.
Buffer forged(Bytes sealed, Reader& script);

// Has the sandbox do a little of everything, as its owner.
void exercise(sandbox::Sandbox& sandbox, Time now);

}  // namespace perch::test
