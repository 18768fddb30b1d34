#pragma once

// Between our types and the system's.

#include <filesystem>
#include <string>

#include <netinet/in.h>

#include "base/address.h"
#include "base/result.h"
#include "base/time.h"
#include "runtime/descriptor.h"

namespace perch::runtime {

Duration read_clock(clockid_t clock);

// Counts the time that the machine was suspended too, so that nothing outlives its expiry by sleeping.
Time monotonic_now();

Duration thread_cpu_time();

// From the kernel's generator.
uint64_t random_bits();

uint64_t resident_bytes();

// Where this thread shares a core, it gets the core sooner and keeps it for less long. Its share is the same.
// Kernels before 6.12 ignore the wish.
void ask_for_short_turns();

// This thread then runs before all ordinary ones, so it must have next to nothing to do. False if the process
// has neither CAP_SYS_NICE nor an RLIMIT_RTPRIO.
bool ask_for_real_time();

// Where this thread shares a core, it gets about nine times the share of an ordinary one. That takes
// CAP_SYS_NICE or an RLIMIT_NICE, and without them nothing happens.
void ask_for_larger_share();

// For other threads to see whether the calling one has a core or is waiting for one.
Descriptor open_thread_state();
bool is_runnable(const Descriptor& thread_state);

// Beside this program, as in a tarball; then on the PATH; then in the folders that only root's PATH has.
Result<std::filesystem::path> find_program(std::string_view name);

// "`what`: " and the text of errno.
Error system_failure(std::string_view what);

inline sockaddr_in to_sockaddr(Endpoint endpoint) {
  return {
      .sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.address.value)}};
}

inline Endpoint to_endpoint(const sockaddr_in& address) {
  return {{ntohl(address.sin_addr.s_addr)}, ntohs(address.sin_port)};
}

bool set_option(const Descriptor& socket, int level, int name, int value);

// A killed process keeps its ports until its memory is freed, so binding waits that long for one in use.
inline constexpr Duration kBindPatience = 2s;
bool bind_to(const Descriptor& socket, Endpoint local);
Endpoint local_endpoint(const Descriptor& socket);

}  // namespace perch::runtime
