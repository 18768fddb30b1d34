#include "runtime/stream.h"

#include <array>
#include <cerrno>

#include <sys/socket.h>

#include "base/reader.h"
#include "runtime/node.h"

namespace perch::runtime {
namespace {

constexpr size_t kLengthBytes = 4;
constexpr size_t kChunkBytes = 64 << 10;
constexpr size_t kChunksPerWrite = 4;

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

void MessageReader::feed(Bytes bytes) {
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(std::exchange(taken_, 0)));
  append(buffer_, bytes);
}

std::optional<Bytes> MessageReader::next() {
  Reader reader(Bytes(buffer_).subspan(taken_));
  if (is_unframed_ && !reader.empty()) {
    taken_ = buffer_.size();
    return reader.rest();
  }
  const size_t length = reader.u32();
  broken_ = length > kMaxMessageBytes;
  const Bytes message = reader.take(length);
  if (broken_ || !reader.ok()) return std::nullopt;
  taken_ += kLengthBytes + length;
  return message;
}

void MessageReader::trim() {
  if (taken_ < buffer_.size()) return;
  buffer_ = Buffer();
  taken_ = 0;
}

void Stream::queue(Bytes message) {
  std::array<uint8_t, kLengthBytes> length{};
  store_be(length.data(), static_cast<uint32_t>(message.size()));
  if (!messages_.is_unframed()) append_output(length);
  append_output(message);
}

void Stream::append_output(Bytes bytes) {
  backlog_ += bytes.size();
  while (!bytes.empty()) {
    if (output_.empty() || output_.back().size() == kChunkBytes) output_.emplace_back();
    const size_t size = std::min(bytes.size(), kChunkBytes - output_.back().size());
    append(output_.back(), bytes.first(size));
    bytes = bytes.subspan(size);
  }
}

void Stream::drop_output(size_t bytes) {
  backlog_ -= bytes;
  written_ += bytes;
  while (!output_.empty() && written_ >= output_.front().size()) {
    written_ -= output_.front().size();
    output_.pop_front();
  }
}

bool Stream::read(MutableBytes scratch) {
  const ssize_t size = recv(socket_.get(), scratch.data(), scratch.size(), 0);
  if (size <= 0) return size < 0 && would_block();
  const Bytes bytes = scratch.first(static_cast<size_t>(size));
  if (tls_.context == nullptr) {
    messages_.feed(bytes);
  } else if (const Result<> decrypted = decrypt(bytes, scratch); !decrypted) {
    tls_failure_ = decrypted.error().message;
    session_->take_output(ciphertext_);
    send(socket_.get(), ciphertext_.data(), ciphertext_.size(), MSG_NOSIGNAL);  // an alert that says why
    return false;
  }
  return true;
}

security::TlsSession& Stream::session() {
  if (!session_) session_ = std::make_unique<security::TlsSession>(*tls_.context, tls_.side, tls_.peer);
  return *session_;
}

Result<> Stream::decrypt(Bytes ciphertext, MutableBytes scratch) {
  if (Result<> received = session().receive(ciphertext); !received) return received;
  while (true) {
    const Result<Bytes> plaintext = session_->decrypt(scratch);
    if (!plaintext) return plaintext.error();
    if (plaintext->empty()) break;
    messages_.feed(*plaintext);
  }
  session_->take_output(ciphertext_);
  return Ok{};
}

bool Stream::has_output() const {
  const bool in_handshake = session_ && peer() == nullptr;
  return !ciphertext_.empty() || (backlog_ > 0 && !in_handshake);
}

bool Stream::write_encrypted() {
  if (!has_output()) return true;
  if (session_ && session_->is_peer_revoked()) {
    shutdown(socket_.get(), SHUT_RDWR);  // for the reading side to notice
    return false;
  }
  if (ciphertext_.empty()) {
    for (size_t n = 0; session().peer() != nullptr && n < kChunksPerWrite && !output_.empty(); ++n) {
      session_->encrypt(output_.front());
      drop_output(output_.front().size());
    }
    session_->take_output(ciphertext_);
  }
  const ssize_t size = send(socket_.get(), ciphertext_.data(), ciphertext_.size(), MSG_NOSIGNAL);
  if (size < 0) return would_block();
  ciphertext_.erase(ciphertext_.begin(), ciphertext_.begin() + size);
  if (backlog() == 0) ciphertext_ = Buffer();
  return true;
}

bool Stream::write() {
  if (tls_.context != nullptr) return write_encrypted();
  if (output_.empty()) return true;
  std::array<iovec, kChunksPerWrite> chunks{};
  const msghdr header{.msg_iov = chunks.data(), .msg_iovlen = std::min(chunks.size(), output_.size())};
  for (size_t i = 0; i < header.msg_iovlen; ++i) {
    const size_t skip = i == 0 ? written_ : 0;
    chunks[i] = {output_[i].data() + skip, output_[i].size() - skip};
  }
  const ssize_t size = sendmsg(socket_.get(), &header, MSG_NOSIGNAL);
  if (size < 0) return would_block();
  drop_output(static_cast<size_t>(size));
  return true;
}

}  // namespace perch::runtime
