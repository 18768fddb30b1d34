#pragma once

#include <deque>
#include <optional>

#include "base/bytes.h"
#include "runtime/descriptor.h"

namespace perch::runtime {

// Cuts arriving bytes into messages, each behind its length in four bytes.
class MessageReader {
 public:
  // Ends the life of the messages returned so far.
  void feed(Bytes bytes);

  // Nothing until a message is whole.
  std::optional<Bytes> next();

  // Frees the buffer if every byte in it has been returned.
  void trim();

  // The peer announced a message over kMaxMessageBytes. Nothing more can be read.
  [[nodiscard]] bool broken() const { return broken_; }

 private:
  Buffer buffer_;
  size_t taken_ = 0;
  bool broken_ = false;
};

// Messages over one non-blocking TCP socket. Only read() and write() touch the socket, so TLS belongs there.
class Stream {
 public:
  explicit Stream(Descriptor socket) : socket_(std::move(socket)) {}

  void queue(Bytes message);

  // Each makes one system call of bounded size, and returns false if the connection is gone.
  [[nodiscard]] bool read(MutableBytes scratch);
  [[nodiscard]] bool write();

  MessageReader& messages() { return messages_; }
  [[nodiscard]] size_t backlog() const { return backlog_; }
  [[nodiscard]] const Descriptor& socket() const { return socket_; }

 private:
  void append_output(Bytes bytes);
  void drop_output(size_t bytes);

  Descriptor socket_;
  MessageReader messages_;
  std::deque<Buffer> output_;  // in chunks, so that a long backlog is never moved
  size_t written_ = 0;         // of the first chunk
  size_t backlog_ = 0;
};

}  // namespace perch::runtime
