#include "runtime/system.h"

#include <cerrno>
#include <ctime>
#include <system_error>

#include <sys/random.h>
#include <sys/socket.h>

#include "base/check.h"

namespace perch::runtime {

Time monotonic_now() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

uint64_t random_bits() {
  uint64_t bits = 0;
  PERCH_CHECK(getrandom(&bits, sizeof bits, 0) == sizeof bits);
  return bits;
}

Error system_failure(std::string_view what) {
  return fail("{}: {}", what, std::generic_category().message(errno));
}

bool set_option(const Descriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

bool bind_to(const Descriptor& socket, Endpoint local) {
  const sockaddr_in address = to_sockaddr(local);
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

Endpoint local_endpoint(const Descriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return to_endpoint(address);
}

}  // namespace perch::runtime
