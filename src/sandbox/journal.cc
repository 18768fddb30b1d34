#include "sandbox/journal.h"

#include "base/archive.h"
#include "sandbox/sandbox.h"
#include "sandbox/seal.h"

namespace perch::sandbox {
namespace {

constexpr uint64_t kEndOfInputs = 0;  // so each input's delay is written plus one

}  // namespace

void JournalWriter::open(const Progress& start) {
  if (!batch_.empty()) return;
  batch_.reserve(256);
  Saver{batch_}(kFormatVersion, start);
}

void JournalWriter::add(const Progress& before, Time time, const Input& input) {
  open(before);
  Saver{batch_}(static_cast<uint64_t>((time - before.time).count()) + 1, input);
}

Buffer JournalWriter::close(const Progress& now, const Outcome& outcome) {
  open(now);
  Saver{batch_}(kEndOfInputs, outcome);
  seal(batch_);
  return std::exchange(batch_, {});
}

Result<Batch> read_batch(Bytes bytes) {
  const auto content = unseal(bytes);
  if (!content) return fail("a journal batch is damaged");
  Loader in(*content);
  const auto version = in.get<uint32_t>();
  if (version != kFormatVersion) return fail("the journal has format {}, not {}", version, kFormatVersion);
  Batch batch{in.get<Progress>()};
  Time time = batch.start.time;
  in.require(kBirth <= time && time < kEndOfTime);
  for (auto step = in.get<uint64_t>(); step != kEndOfInputs; step = in.get<uint64_t>()) {
    if (step > static_cast<uint64_t>((kEndOfTime - time).count()))
      return fail("a journal batch runs out of time");
    time += Duration(step - 1);
    batch.inputs.emplace_back(time, in.get<Input>());
  }
  in(batch.outcome);
  in.require(in.empty() && time <= batch.outcome.clock && batch.outcome.clock < kEndOfTime);
  if (!in.ok()) return fail("a journal batch is malformed");
  return batch;
}

}  // namespace perch::sandbox
