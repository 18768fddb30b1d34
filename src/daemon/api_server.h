#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "base/result.h"
#include "config/size.h"
#include "controller/api/api.h"
#include "daemon/body_room.h"
#include "daemon/client_slots.h"
#include "daemon/http_server.h"
#include "daemon/throttle.h"
#include "security/api_connections.h"

namespace perch::daemon {

// HTTPS in front of a controller. What belongs to the leader is passed on to it. A change that may have
// reached the leader is never reported as refused.
class ApiServer {
 public:
  static constexpr size_t kMaxBodyBytes = config::kMaxDocumentSize.bytes;  // which only an admin may send
  static constexpr size_t kMaxOtherBodyBytes = 1 << 20;

  // Requests that a follower has open at the leader. More wait for their turn.
  static constexpr size_t kMaxForwardedForToken = 12;

  // Changes in progress, whose connections cannot be closed to make way. More wait for their turn.
  static constexpr size_t kMaxChangesForToken = 64;

  // Called on the connection's thread. The reply may come on any.
  using Handler = std::function<void(controller::Request, controller::Reply)>;

  // Every controller serves at the same port. Plain HTTP without credentials.
  static Result<std::unique_ptr<ApiServer>> open(
      Endpoint local, const std::shared_ptr<const security::Credentials>& credentials, Handler handler);

  ApiServer(Endpoint local, const std::shared_ptr<const security::Credentials>& credentials, Handler handler);
  ApiServer(const ApiServer&) = delete;
  ApiServer& operator=(const ApiServer&) = delete;
  ~ApiServer();

 private:
  controller::Response serve(const httplib::Request& http, const httplib::ContentReader* content);
  std::optional<controller::Response> check_sender(const controller::Request& request,
                                                   const httplib::Request& http);
  std::optional<controller::Response> read_body(const httplib::ContentReader& content,
                                                controller::Request& request, size_t& counted);
  controller::Response who_sent(const controller::Request& request);
  controller::Response change_in_turn(controller::Request request, const httplib::Request& http);
  controller::Response answer_unless_throttled(controller::Request request, const httplib::Request& http);
  controller::Response answer_status(const controller::Request& request, const httplib::Request& http);
  controller::Response answer(controller::Request request, const httplib::Request& http);
  controller::Response ask_handler(controller::Request& request);
  controller::Response render_in_turn(size_t client, controller::Response response);
  controller::Response forward_in_turn(const httplib::Request& http, controller::Request request,
                                       Ipv4Address leader);
  controller::Response forward(const httplib::Request& http, controller::Request request, Ipv4Address leader);

  Endpoint local_;
  Handler handler_;
  std::atomic<bool> stopping_ = false;
  BodyRoom configs_{kMaxBodyBytes};
  Throttle throttle_;
  ClientSlots changes_{kMaxChangesForToken};
  ClientSlots forwarded_{kMaxForwardedForToken};
  ClientSlots rendering_{1};
  security::ApiConnections to_leader_;
  std::unique_ptr<HttpServer> server_;
  std::jthread listener_;
};

}  // namespace perch::daemon
