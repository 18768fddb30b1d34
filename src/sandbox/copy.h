#pragma once

// Copies a sandbox that keeps working.
//
// The tables are walked a chunk at a time, and changes behind the walk are sent after it. When nothing is
// left, the rest of the state is saved in one step, the *snapshot*. The copy will be exact as of that moment,
// and needs only the journal from there on. The snapshot shares the TCP buffers instead of copying them, and
// further chunks bring them if they are many.
//
// A border's RIB and peers are too large for that step. They are set aside as they are at the snapshot, which
// takes constant time, and follow it in slices.

#include "sandbox/sandbox.h"

namespace perch::sandbox {

class CopySender {
 public:
  explicit CopySender(Sandbox& source);
  ~CopySender();

  struct Chunk {
    Buffer bytes;
    bool last = false;
  };

  // About `size` bytes, but for the last and for a long prefix list. Call it between journal batches:
  // has_journal() must be false.
  Chunk next(Time now, size_t size, Format format = kFormats.newest);

  [[nodiscard]] bool has_snapshot() const;

  // The routes change so fast that the copy may never end, unless chunks go before the sandbox's other work.
  [[nodiscard]] bool is_outpaced() const;

  // The sandbox has restarted while its table was being sent, so the copy must be given up.
  [[nodiscard]] bool is_spoiled() const;

  // As Sandbox::dismantle(), for a copy that is given up. From the first call on it needs no source.
  bool dismantle();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

class CopyReceiver {
 public:
  CopyReceiver();
  ~CopyReceiver();

  // Null until the last chunk, which yields the sandbox with its forwarding table built.
  Result<std::unique_ptr<Sandbox>> add(Time now, Bytes chunk, Formats spoken = kFormats);

  // As Sandbox::dismantle(), for a copy that is given up.
  bool dismantle();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace perch::sandbox
