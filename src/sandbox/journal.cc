#include "sandbox/journal.h"

#include "base/archive.h"
#include "sandbox/sandbox.h"
#include "sandbox/seal.h"

namespace perch::sandbox {
namespace {

constexpr uint64_t kEndOfInputs = 0;  // so each input's delay is written plus one

uint64_t step_between(Time before, Time time) { return static_cast<uint64_t>((time - before).count()) + 1; }

}  // namespace

void JournalWriter::open(const Progress& start) {
  if (!batch_.empty()) return;
  batch_.reserve(256);
  Saver{batch_}(start);
}

void JournalWriter::add(const Progress& before, Time time, const Input& input) {
  open(before);
  Saver{batch_}(step_between(before.time, time), input);
}

Buffer JournalWriter::close(const Progress& now, const Outcome& outcome) {
  open(now);
  Saver{batch_}(kEndOfInputs, outcome);
  seal(batch_);
  if (outcome.meters) batch_.shrink_to_fit();  // an idle host keeps the last batch
  return std::exchange(batch_, {});
}

Result<Batch> read_batch(Bytes bytes) {
  const auto content = unseal(bytes);
  if (!content) return fail("a journal batch is damaged");
  Loader in(*content);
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
