#pragma once

// Screens the connections that are made to other controllers' etcd members. Neither etcd nor gRPC bounds what
// a server's certificate costs to check, or looks for it in the revocation list. Both can go through an HTTP
// proxy (RFC 9110, section 9.3.6), and TLS 1.2 shows the certificate in the clear. So this is such a proxy,
// which passes on nothing from a server until that has shown a good certificate of a controller at its
// address. The client still does the TLS, and so checks that the server has the key.

#include <atomic>
#include <functional>
#include <list>
#include <thread>

#include "base/address.h"
#include "runtime/descriptor.h"
#include "security/credentials.h"

namespace perch::daemon::etcd {

class DialScreen {
 public:
  struct Listener {
    runtime::Descriptor socket;
    Endpoint endpoint;
  };
  // On 127.0.0.1, for the controller at `own`. It prefers the ports that firewalls are told to allow there.
  static Result<Listener> listen(Ipv4Address own);

  // Runs in threads of its own. `refresh` is called from them before each look at the revocation list.
  DialScreen(
      runtime::Descriptor listener, std::shared_ptr<const security::Credentials> credentials,
      std::function<void()> refresh = [] {});
  DialScreen(const DialScreen&) = delete;
  DialScreen& operator=(const DialScreen&) = delete;
  ~DialScreen();

 private:
  struct Tunnel {
    std::atomic<bool> has_ended = false;
    std::jthread thread;
  };

  void accept_all();
  void serve(const runtime::Descriptor& client) const;

  runtime::Descriptor listener_;
  runtime::Descriptor stop_;  // turns readable
  std::shared_ptr<const security::Credentials> credentials_;
  std::function<void()> refresh_;
  std::list<Tunnel> tunnels_;
  std::jthread acceptor_;
};

// The only certificate in the first bytes that a TLS 1.2 server sends. Empty if more bytes are needed.
Result<Buffer> certificate_in_first_flight(Bytes flight);

}  // namespace perch::daemon::etcd
