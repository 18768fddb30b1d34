#pragma once

#include <map>
#include <mutex>

#include <httplib.h>

#include "security/context.h"
#include "security/credentials.h"

namespace perch::security {

// A client's connections to the API of a site's controllers, for any number of threads.
//
// A change gets a connection of its own, since only failing to connect proves that nothing was sent. Reads
// share, so that polling does not cost a handshake each time.
class ApiConnections {
 public:
  // Shows the site's token.
  explicit ApiConnections(const SiteContext& site);

  // Shows a controller's certificate, from its address. Plain HTTP if there is none.
  ApiConnections(Ipv4Address local, std::shared_ptr<const Credentials> credentials)
      : local_(local), credentials_(std::move(credentials)) {}

  struct Patience {
    std::chrono::nanoseconds connect;  // the handshake too, so a paused controller is found out by it
    std::chrono::nanoseconds answer;
    std::function<bool()> give_up;  // optional; asked now and then, on the calling thread
    bool needs_no_proof = false;    // so a change may share too
  };

  httplib::Result send(Endpoint to, const httplib::Request& request, const Patience& patience);

 private:
  using Connection = std::unique_ptr<httplib::ClientImpl>;
  struct Idle {
    Connection connection;
    std::chrono::steady_clock::time_point since;
  };

  [[nodiscard]] Connection open(Endpoint to) const;
  Connection reuse(Endpoint to);

  std::optional<Ipv4Address> local_;
  std::shared_ptr<const Credentials> credentials_;
  Certificate authority_;
  std::shared_ptr<Revocations> revocations_ = std::make_shared<Revocations>();
  std::string token_;

  std::mutex mutex_;
  std::multimap<Endpoint, Idle> idle_;
};

// Whether a failure proves that no byte of the request has left.
bool nothing_was_sent(httplib::Error error);

}  // namespace perch::security
