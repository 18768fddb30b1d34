#include "lab/fleet/claim.h"

#include <sys/socket.h>
#include <sys/un.h>

namespace perch::lab {
namespace {

runtime::Descriptor open_at(const std::string& name, int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size = ("perch-lab/" + name).copy(address.sun_path + 1, sizeof address.sun_path - 1);
  runtime::Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const socklen_t length = offsetof(sockaddr_un, sun_path) + 1 + size;
  if (attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), length) != 0) return {};
  return socket;
}

}  // namespace

runtime::Descriptor claim(const std::string& name) {
  runtime::Descriptor socket = open_at(name, ::bind);
  if (socket) ::listen(socket.get(), SOMAXCONN);
  return socket;
}

std::optional<pid_t> holder_of(const std::string& name) {
  const runtime::Descriptor socket = open_at(name, ::connect);
  ucred peer{};
  socklen_t size = sizeof peer;
  if (!socket || ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer.pid;
}

}  // namespace perch::lab
