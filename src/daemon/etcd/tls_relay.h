#pragma once

// The server's end of one TLS connection, whose contents go to and come from a plain socket. It blocks.

#include "base/time.h"
#include "runtime/descriptor.h"
#include "security/credentials.h"

namespace perch::daemon::etcd {

class TlsRelay {
 public:
  // Neither socket may block, and both must outlive it.
  TlsRelay(SSL_CTX& context, const runtime::Descriptor& client);

  bool shake_hands(Time deadline);
  [[nodiscard]] std::optional<security::Identity> peer() const { return security::peer_of(*tls_); }

  // Until either side has closed.
  void run(const runtime::Descriptor& plain);

 private:
  int client_;
  security::Owned<SSL, SSL_free> tls_;
};

}  // namespace perch::daemon::etcd
