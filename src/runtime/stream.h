#pragma once

#include <deque>
#include <optional>

#include "base/bytes.h"
#include "runtime/descriptor.h"
#include "security/tls.h"

namespace perch::runtime {

// Cuts arriving bytes into messages, each behind its length in four bytes.
class MessageReader {
 public:
  // Ends the life of the messages returned so far.
  void feed(Bytes bytes);

  // Nothing until a message is whole.
  std::optional<Bytes> next();

  // For a stream that has no lengths: whatever has arrived is then one message.
  void set_unframed() { is_unframed_ = true; }
  [[nodiscard]] bool is_unframed() const { return is_unframed_; }

  // Frees the buffer if every byte in it has been returned.
  void trim();

  [[nodiscard]] size_t unread_bytes() const { return buffer_.size() - taken_; }

  // The peer announced a message over kMaxMessageBytes. Nothing more can be read.
  [[nodiscard]] bool broken() const { return broken_; }

 private:
  Buffer buffer_;
  size_t taken_ = 0;
  bool broken_ = false;
  bool is_unframed_ = false;
};

// Messages over one non-blocking TCP socket. With TLS, the handshake begins only when there is a message to
// send, so a connection that merely asks whether a port is open costs neither end anything.
class Stream {
 public:
  struct Tls {
    SSL_CTX* context = nullptr;  // null for none
    security::TlsSession::Side side{};
    Ipv4Address peer;
  };

  Stream(Descriptor socket, Tls tls) : socket_(std::move(socket)), tls_(tls) {}

  void queue(Bytes message);

  // Each makes one system call of bounded size, and returns false if the connection is gone.
  [[nodiscard]] bool read(MutableBytes scratch);
  [[nodiscard]] bool write();

  MessageReader& messages() { return messages_; }
  [[nodiscard]] size_t backlog() const { return backlog_ + ciphertext_.size(); }
  [[nodiscard]] bool has_output() const;  // that could be written now
  [[nodiscard]] bool awaits_handshake() const { return tls_.context != nullptr && session_ == nullptr; }
  [[nodiscard]] const security::Identity* peer() const { return session_ ? session_->peer() : nullptr; }
  [[nodiscard]] Buffer peer_certificate() const { return session_->peer_certificate(); }  // if peer()
  [[nodiscard]] Ipv4Address peer_address() const { return tls_.peer; }
  [[nodiscard]] const std::string& tls_failure() const { return tls_failure_; }
  [[nodiscard]] const Descriptor& socket() const { return socket_; }

 private:
  void append_output(Bytes bytes);
  void drop_output(size_t bytes);
  security::TlsSession& session();
  Result<> decrypt(Bytes ciphertext, MutableBytes scratch);
  bool write_encrypted();

  Descriptor socket_;
  MessageReader messages_;
  std::deque<Buffer> output_;  // in chunks, so that a long backlog is never moved
  size_t written_ = 0;         // of the first chunk
  size_t backlog_ = 0;

  Tls tls_;
  std::unique_ptr<security::TlsSession> session_;
  Buffer ciphertext_;
  std::string tls_failure_;
};

}  // namespace perch::runtime
