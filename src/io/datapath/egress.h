#pragma once

// The frames that have passed the gate's checks and wait to leave together. A node can be paused while it
// gathers them, so the clock is read once more just before they go (rule 4 of docs/ownership.md).

#include "io/datapath/drops.h"
#include "runtime/node.h"
#include "wire/batcher.h"

namespace perch::io {

class Egress {
 public:
  Egress(runtime::Network& network, size_t bundle_bytes, Drops& drops);
  Egress(const Egress&) = delete;
  Egress& operator=(const Egress&) = delete;

  // The frames that are added from here on were found fresh at this time.
  void note_check(Time at) {
    last_check_ = at;
    first_check_ = std::min(first_check_, at);
  }

  wire::Batcher& batch() { return batch_; }

  void flush() {
    batch_.flush();
    first_check_ = kNever;
  }

 private:
  void send(std::span<const Datagram> datagrams);

  runtime::Network& network_;
  Drops& drops_;
  wire::Batcher batch_;
  Time first_check_ = kNever;  // of the frames in the batch
  Time last_check_ = kNever;
};

}  // namespace perch::io
