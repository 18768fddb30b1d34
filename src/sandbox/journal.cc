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
  Saver{batch_}(kFormats.newest, start);
}

void JournalWriter::add(const Progress& before, Time time, const Input& input) {
  open(before);
  Saver{batch_}(step_between(before.time, time), input);
}

// Which format will do is known only at the end, so a site that is held back pays for writing a batch twice.
Buffer JournalWriter::close(const Progress& now, const Outcome& outcome, Format format) {
  open(now);
  Saver{batch_}(kEndOfInputs, outcome);
  seal(batch_);
  Buffer newest = std::exchange(batch_, {});
  if (outcome.meters) newest.shrink_to_fit();  // an idle host keeps the last batch
  if (format == kFormats.newest) return newest;
  const auto batch = read_batch(newest);
  return batch ? write_batch(*batch, format) : newest;
}

Buffer write_batch(const Batch& batch, Format format) {
  Buffer bytes;
  save_whole(bytes, format, [&](Saver& out) {
    out(out.format(), batch.start);
    Time before = batch.start.time;
    for (const auto& [time, input] : batch.inputs)
      out(step_between(std::exchange(before, time), time), input);
    out(kEndOfInputs, batch.outcome);
  });
  seal(bytes);
  return bytes;
}

Result<Batch> read_batch(Bytes bytes, Formats spoken) {
  const auto content = unseal(bytes);
  if (!content) return fail("a journal batch is damaged");
  Loader header(*content);
  const auto format = header.get<uint32_t>();
  if (!spoken.has(format))
    return fail("the journal has format {}, and we speak {}", format, to_string(spoken));
  Loader in(header.in().rest(), Format(format));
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
