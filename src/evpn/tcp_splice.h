#pragma once

// Lets a bgp::Session use the kernel's TCP. A session has a TCP of its own, since a sandbox must be able to
// move. So this accepts the session's connections in memory, and copies their bytes to and from a real one.

#include "bgp/session.h"
#include "runtime/node.h"

namespace perch::evpn {

class TcpSplice {
 public:
  static constexpr uint16_t kMss = 8192;

  TcpSplice(runtime::Network& network, Ipv4Address peer, std::string md5_password)
      : network_(network), peer_(peer), md5_password_(std::move(md5_password)) {}
  TcpSplice(const TcpSplice&) = delete;
  TcpSplice& operator=(const TcpSplice&) = delete;
  ~TcpSplice() { close_stream(); }

  [[nodiscard]] runtime::StreamId stream() const { return stream_; }
  void on_bytes(Bytes bytes) { far_end_.write(bytes); }
  void on_closed(Time now);

  // Polls the session, and passes segments both ways until neither end has more.
  void exchange(bgp::Session& session, const bgp::SessionContext& context);

  [[nodiscard]] bool has_room() const;
  [[nodiscard]] Time next_deadline() const { return far_end_.next_deadline(); }

 private:
  class SegmentQueue final : public tcp::SegmentSink {
   public:
    MutableBytes add_segment(const tcp::Tuple& tuple, size_t size) override;
    // False if there were none.
    bool deliver(absl::FunctionRef<void(const tcp::Segment&)> receive);

   private:
    std::vector<std::pair<tcp::Tuple, Buffer>> segments_;
  };

  void on_segment(Time now, const tcp::Segment& segment);
  void copy_to_stream(Time now);
  void close_stream();

  runtime::Network& network_;
  Ipv4Address peer_;
  std::string md5_password_;
  runtime::StreamId stream_{};
  std::optional<tcp::Segment> syn_;  // is answered when the stream has connected, or has failed to
  tcp::Connection far_end_;
  SegmentQueue from_session_;
  SegmentQueue to_session_;
};

}  // namespace perch::evpn
