#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "base/result.h"
#include "controller/api.h"

namespace httplib {
class ContentReader;
class Server;
struct Request;
}  // namespace httplib

namespace perch::daemon {

// HTTP in front of a controller, with a thread for each connection. What belongs to the leader is passed on
// to it. A change that may have reached the leader is never reported as refused.
class ApiServer {
 public:
  static constexpr size_t kMaxBodyBytes = 128 << 20;

  // Called on the connection's thread. The reply may come on any.
  using Handler = std::function<void(controller::Request, controller::Reply)>;

  // Every controller serves at the same port.
  static Result<std::unique_ptr<ApiServer>> open(Endpoint local, Handler handler);

  ApiServer(Endpoint local, Handler handler);
  ApiServer(const ApiServer&) = delete;
  ApiServer& operator=(const ApiServer&) = delete;
  ~ApiServer();

 private:
  controller::Response serve(const httplib::Request& http, const httplib::ContentReader* content);
  controller::Response ask_handler(const controller::Request& request);
  controller::Response forward(const httplib::Request& http, std::string body, Ipv4Address leader);

  Endpoint local_;
  Handler handler_;
  std::atomic<bool> stopping_ = false;
  std::atomic<size_t> body_bytes_ = 0;  // of all requests in progress
  std::unique_ptr<httplib::Server> server_;
  std::jthread listener_;
};

}  // namespace perch::daemon
