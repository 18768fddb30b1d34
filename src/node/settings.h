#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/datagram.h"
#include "base/format.h"
#include "base/host_memory.h"
#include "base/time.h"
#include "ownership/term.h"
#include "security/identity.h"

namespace perch::rpki {
class Source;
}  // namespace perch::rpki

namespace perch::node {

class Notebook;

struct Crash {
  Incarnation incarnation{};
  CustomerId customer{};
};

// What a host or an I/O node is told when it starts.
struct Settings {
  ownership::Process self;
  std::string rack;
  uint64_t machine = 0;  // equal for the nodes of one; zero if it is not known
  std::vector<Endpoint> controllers;
  Formats formats = kFormats;
  size_t bundle_bytes = 8900;
  Duration linger{};                          // for which packets are left to gather
  uint64_t memory_bytes = uint64_t{4} << 30;  // hosts only
  uint64_t copy_bytes_per_s = 0;              // a host's limit each way, if any
  std::function<uint64_t()> resident_bytes;   // without it, a host is never full
  std::function<Duration()> cpu_time;         // of its thread; without it, a host measures no sandbox
  std::shared_ptr<rpki::Source> rpki;         // hosts only; without it, no origin is verified

  // Hosts only; see controller/site/memory_shares.h.
  std::vector<MemoryPool> memory_pools;
  bool is_memory_configured = false;

  // Hosts only; see controller/planning/quarantine.h.
  std::optional<Crash> previous_crash;
  CustomerId solo_for{};
  std::function<void(std::set<CustomerId>)> run_solos;

  std::shared_ptr<const security::Introducer> introducer;  // without one, bundles are not sealed
  int64_t certificate_ends_at = 0;                         // in seconds since 1970
  std::string build;
  uint64_t capacity_pps = 0;           // zero if it is not known; see controller/planning/headroom.h
  std::shared_ptr<Notebook> notebook;  // optional
  // Optional: those that the operator has listed since the last call. All the others may be gone.
  std::function<std::vector<Ipv4Address>()> take_new_controllers;

  // I/O nodes only: where their fast path runs, and why nowhere faster.
  std::string fast_path;
  std::string fast_path_reason;
  std::function<std::string()> fast_path_fault;             // why it is not in use at present, if it is not
  std::function<void(Time, const Datagram&)> note_arrival;  // of the last of each batch from outside
  std::function<bool()> is_kernel_overloaded;
  std::function<double()> take_busy_share;  // of the recent time of the busiest thread or core that forwards
  // Tells it which source port to send from in the place of each, by the numbers of Datagram::flow_port.
  std::function<void(Endpoint its_switch, std::span<const uint8_t> ports)> set_source_ports;
};

}  // namespace perch::node
