#pragma once

// A client's connection, with limits on how much it may send and how slowly. They are tight for a stranger,
// until its request has been admitted.
//
// A stranger gets one request for each handshake, and pays for both with the CPU time that HandshakeQueue
// shares out. Only a client that has been recognized keeps its connection.

#include <httplib.h>

#include "base/time.h"
#include "daemon/handshake_queue.h"
#include "security/credentials.h"

namespace perch::daemon {

Endpoint remote_end_of(int socket);

class HttpConnection final : public httplib::Stream {
 public:
  // The one whose request this thread is handling.
  static HttpConnection& current();

  // `tls` may be null, and then nobody is a stranger.
  HttpConnection(int socket, SSL_CTX* tls, HandshakeQueue& queue);
  ~HttpConnection() override;

  // Ends the turn that the queue gave. False if the handshake fails.
  bool shake_hands();

  // False if none comes in time.
  bool await_request();

  // The request has a token that the site knows.
  void recognize() { recognized_ = true; }
  [[nodiscard]] bool was_recognized_before() const { return was_recognized_; }

  // Whether the answer that is being made is the last.
  [[nodiscard]] bool is_closing() const { return closing_ || is_stranger(); }

  // Until this is called a request gets little room and time, and its connection may be closed to make way.
  void admit(size_t body_bytes);

  // Closing the connection would now leave nothing in doubt, so it may be closed to make way again.
  // `client` is any number that is the same for all of one client's requests.
  void make_closable(size_t client) { waits_for_ = client; }

  // The client that the connection is waiting for, or kNobody. Before admit() that is its address.
  static constexpr size_t kNobody = 0;
  [[nodiscard]] size_t waits_for() const { return waits_for_; }

  [[nodiscard]] bool has_hung_up() const;

  // For a request whose body has not been read to its end.
  void close_after_answer() { closing_ = true; }

  [[nodiscard]] bool is_controller() const;

  [[nodiscard]] bool is_readable() const override { return true; }
  [[nodiscard]] bool is_writable() const override { return true; }
  ssize_t read(char* to, size_t size) override;
  ssize_t write(const char* from, size_t size) override;
  void get_remote_ip_and_port(std::string& ip, int& port) const override;
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  [[nodiscard]] int socket() const override { return socket_; }

 private:
  static long count_read(BIO* socket, int operation, const char*, size_t, int, long, int result, size_t*);

  [[nodiscard]] bool is_stranger() const { return !recognized_ && !is_controller(); }
  void charge();
  [[nodiscard]] bool fill();
  void read_head();
  [[nodiscard]] bool read_line(std::string& line);
  ssize_t transfer(short event, auto plain, auto encrypted);

  int socket_;
  Endpoint remote_;
  HandshakeQueue& queue_;
  Duration charged_{};  // of this thread's CPU time; it is new, and its start counts too
  security::Owned<SSL, SSL_free> tls_;
  std::array<char, 16 << 10> buffer_{};
  std::span<char> unread_;
  std::string head_;
  size_t head_taken_ = 0;
  size_t allowance_ = 0;
  size_t reads_ = 0;
  Time deadline_;
  bool answering_ = false;
  bool closing_ = false;
  bool admitted_ = false;
  bool recognized_ = false;
  bool was_recognized_ = false;
  bool has_asked_ = false;
  std::atomic<size_t> waits_for_;
};

}  // namespace perch::daemon
