#pragma once

// Keeps a copy of a sandbox equal to its owner by state, where the two are of different builds and the same
// inputs would not have the same effect. journal/checkpoints-between-builds.md has the reasons.
//
// A *checkpoint* leads from one point of the owner's history to a later one. It has the routes that changed
// between the two, and a snapshot of all else. The snapshot's long buffers are named by their hashes, and
// only those are sent that the sandbox did not have at the earlier point.
//
// A border is too large for a snapshot, so its checkpoints have only the tables and peers that have changed.

#include "sandbox/sandbox.h"

namespace perch::sandbox {

// Must be destroyed before its source.
class CheckpointWriter {
 public:
  // The first checkpoint leads on from the state that `source` has now.
  CheckpointWriter(Time now, Sandbox& source);
  ~CheckpointWriter();

  struct Checkpoint {
    Buffer bytes;
    size_t snapshot_bytes = 0;  // the part that is saved field by field, which is what takes time
  };

  // Call it between journal batches. Nothing if the sandbox has restarted: its copies must be made again.
  std::optional<Checkpoint> next(Time now, Format format = kFormats.newest);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Takes each writer's checkpoints in order, from its first.
class CheckpointReader {
 public:
  CheckpointReader();
  ~CheckpointReader();

  // `copy` must have no CopySender or CheckpointWriter. After an error it is good only for dismantle().
  Result<> apply(Time now, Bytes checkpoint, Sandbox& copy, Formats spoken = kFormats);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace perch::sandbox
