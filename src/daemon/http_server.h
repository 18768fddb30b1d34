#pragma once

// httplib's parser and router on connections of our own, since its own put no bound on how much a stranger
// may send or how slowly. Each connection has a thread.

#include <condition_variable>
#include <list>
#include <thread>

#include "daemon/http_connection.h"

namespace perch::daemon {

class HttpServer final : public httplib::Server {
 public:
  struct Limits {
    size_t connections = 256;
    HandshakeQueue::Limits handshakes;
  };

  // Plain HTTP without credentials.
  HttpServer(const security::Credentials* credentials, Limits limits);

  // Returns the thread that listens, which ends after stop().
  Result<std::jthread> start(Endpoint local);

  // Gives `answer` every request before its body is read. It returns whether it has answered.
  void answer_without_body(std::function<bool(const httplib::Request&, httplib::Response&)> answer);

 private:
  class Threads;

  bool process_and_close_socket(int socket) override;
  void start_thread(runtime::Descriptor socket);
  void serve(int socket);
  bool make_way();

  security::Owned<SSL_CTX, SSL_CTX_free> tls_;
  const size_t max_connections_;
  HandshakeQueue handshakes_;
  std::mutex mutex_;
  std::condition_variable ended_;
  size_t threads_ = 0;
  size_t closed_ = 0;                       // to make way, but their threads have yet to notice
  std::list<HttpConnection*> connections_;  // the oldest first
};

bool has_body(const httplib::Request& request);

// httplib would compress any text for whoever asks, which is costly.
void set_uncompressed(httplib::Response& response, std::string text, const char* type);

}  // namespace perch::daemon
