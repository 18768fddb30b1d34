#pragma once

// A BGP session on the kernel's TCP, with no timers. It keeps all that it has read, for checking afterwards.

#include <thread>

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "bgp/channel.h"
#include "runtime/system.h"

namespace perch::bench {

inline bool write_all(const runtime::Descriptor& socket, Bytes bytes) {
  return send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

class KernelSession {
 public:
  explicit KernelSession(size_t room_bytes) : room_(room_bytes) {}

  // From the address that is the OPEN's router ID, until the router answers.
  void dial(Ipv4Address router, const bgp::Open& open, std::string_view md5_password = {}) {
    while (!try_to_open(router, open, md5_password)) std::this_thread::sleep_for(100ms);
  }
  void adopt(runtime::Descriptor socket) { socket_ = std::move(socket); }

  [[nodiscard]] bool write(Bytes messages) const { return write_all(socket_, messages); }

  // Nothing once the session has ended.
  std::optional<bgp::Message> next_message() {
    if (!fill(bgp::kHeaderBytes)) return std::nullopt;
    const auto header = bgp::decode_header(Bytes(room_).subspan(read_));
    if (!header || !fill(header->length) || header->type == bgp::MessageType::notification)
      return std::nullopt;
    const Bytes whole = Bytes(room_).subspan(read_, header->length);
    read_ += header->length;
    return bgp::Message{header->type, whole.subspan(bgp::kHeaderBytes)};
  }

 private:
  bool try_to_open(Ipv4Address router, const bgp::Open& open, std::string_view md5_password) {
    constexpr uint16_t kBgpPort = 179;
    socket_ = runtime::Descriptor(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in from = runtime::to_sockaddr({open.router_id});
    const sockaddr_in to = runtime::to_sockaddr({router, kBgpPort});
    if (!md5_password.empty()) {
      tcp_md5sig key{.tcpm_keylen = static_cast<uint16_t>(md5_password.size())};
      std::memcpy(&key.tcpm_addr, &to, sizeof to);
      std::ranges::copy(md5_password, key.tcpm_key);
      PERCH_CHECK(setsockopt(socket_.get(), IPPROTO_TCP, TCP_MD5SIG, &key, sizeof key) == 0);
    }
    if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&from), sizeof from) != 0 ||
        connect(socket_.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0)
      return false;
    Buffer greeting;
    bgp::encode_open(greeting, open);
    bgp::encode_keepalive(greeting);
    read_ = filled_ = 0;
    if (!write(greeting)) return false;
    auto message = next_message();
    if (message && message->type == bgp::MessageType::open) message = next_message();
    return message && message->type == bgp::MessageType::keepalive;
  }

  bool fill(size_t bytes) {
    while (filled_ - read_ < bytes) {
      const ssize_t got = recv(socket_.get(), room_.data() + filled_, room_.size() - filled_, 0);
      if (got <= 0) return false;
      filled_ += got;
    }
    return true;
  }

  runtime::Descriptor socket_;
  Buffer room_;
  size_t filled_ = 0;
  size_t read_ = 0;
};

}  // namespace perch::bench
