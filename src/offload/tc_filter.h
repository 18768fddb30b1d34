#pragma once

// A program at a device's tc ingress.
//
// Linux 6.1 cannot tie a filter to a process, so that of a killed node stays. It forwards nothing once its
// leases have ended, and the node's next process removes it. A filter is named by its node's VXLAN endpoint,
// the port as priority and the address as handle, so whoever has bound that endpoint knows it for its own.

#include <memory>

#include "base/address.h"
#include "base/result.h"

namespace perch::offload {

class Netlink;

class TcFilter {
 public:
  static constexpr const char* kProgram = "perch_gate_tc";

  // Fails rather than replace any filter.
  static Result<std::unique_ptr<TcFilter>> attach(int device, Endpoint node, int program);

  // The caller must have bound `node`. A program that is not Perch's is left alone.
  static void remove(int device, Endpoint node);

  [[nodiscard]] bool is_at(Netlink& netlink, int device) const;

  TcFilter(const TcFilter&) = delete;
  TcFilter& operator=(const TcFilter&) = delete;
  ~TcFilter() { remove(device_, node_); }

 private:
  TcFilter(int device, Endpoint node) : device_(device), node_(node) {}

  int device_;
  Endpoint node_;
};

}  // namespace perch::offload
