#pragma once

// Tells when a host restarts a customer's sandbox from a copy that is behind, and so forwards on older routes
// (docs/guarantees.md, promise 2). The peers learn of that when their sessions end. But the host's first
// segments may wait for a silent shadow, and if it fails meanwhile, a host with a whole copy can resume them.

#include "bundles.h"
#include "machine.h"

namespace perch::sim {

class RestartWatch {
 public:
  using OnRestart = std::function<void(CustomerId)>;

  RestartWatch(Timeline& timeline, OnRestart on_restart)
      : timeline_(timeline), on_restart_(std::move(on_restart)) {}

  // A datagram that the host is about to read from the fabric.
  void observe(const Machine& host, Bytes datagram);

 private:
  Timeline& timeline_;
  OnRestart on_restart_;
  BundleReader bundles_;
};

}  // namespace perch::sim
