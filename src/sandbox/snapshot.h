#pragma once

// All of a sandbox but its routing table, saved in one step with tagged fields, so that a build of another
// release can load it. Copies and checkpoints both end with one.

#include "base/tagged_archive.h"
#include "sandbox/state.h"

namespace perch::sandbox {

struct Snapshot {
  static Snapshot of(Time now, const Sandbox::State& source);

  // Gives `target`, which is new and has the source's config and table, the rest of the source's state.
  static Result<> restore(Time now, Bytes state, const Attachments& attachments, Sandbox::State& target);

  Buffer state;
  Attachments attachments;  // TCP buffers and a border's pages, shared with the source until it changes them
};

// With the oldest format whose readers understand all of it.
Buffer save_config(const config::Packed& config);
Result<std::shared_ptr<const config::Packed>> load_config(Bytes bytes, Formats spoken);

}  // namespace perch::sandbox
