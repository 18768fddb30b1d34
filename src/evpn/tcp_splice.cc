#include "evpn/tcp_splice.h"

namespace perch::evpn {
namespace {

// Routes wait unencoded beyond this, where an urgent one can pass the others.
constexpr size_t kMaxBacklogBytes = 64 << 10;

}  // namespace

MutableBytes TcpSplice::SegmentQueue::add_segment(const tcp::Tuple& tuple, size_t size) {
  return segments_.emplace_back(tuple, Buffer(size)).second;
}

bool TcpSplice::SegmentQueue::deliver(absl::FunctionRef<void(const tcp::Segment&)> receive) {
  const auto segments = std::exchange(segments_, {});
  for (const auto& [tuple, bytes] : segments) receive(tcp::decode(tuple.local, tuple.remote, bytes).value());
  return !segments.empty();
}

void TcpSplice::on_closed(Time now) {
  stream_ = {};
  if (syn_) tcp::refuse(*syn_, "", to_session_);
  syn_.reset();
  if (far_end_.state() == tcp::State::established) far_end_.close(now);
}

void TcpSplice::exchange(bgp::Session& session, const bgp::SessionContext& context) {
  const Time now = context.now;
  for (bool is_busy = true; is_busy;) {
    while (session.read(context)) {
    }
    session.poll(context, from_session_);
    is_busy = from_session_.deliver([&](const tcp::Segment& segment) { on_segment(now, segment); });
    copy_to_stream(now);
    far_end_.poll(now, to_session_);
    is_busy |=
        to_session_.deliver([&](const tcp::Segment& segment) { session.on_segment(context, segment); });
  }
}

void TcpSplice::on_segment(Time now, const tcp::Segment& segment) {
  if (!far_end_.closed() && segment.tuple == far_end_.tuple()) {
    far_end_.on_segment(now, segment);
  } else if (segment.opens() && !(syn_ && syn_->tuple == segment.tuple)) {
    close_stream();
    far_end_ = {};
    syn_ = tcp::Segment{segment.tuple, segment.header};
    stream_ = network_.connect_to_router({peer_, bgp::kPort}, md5_password_);
  }
}

void TcpSplice::copy_to_stream(Time now) {
  if (syn_ && network_.is_connected(stream_)) {
    far_end_ = tcp::Connection::accept(*syn_, {}, {.mss = kMss}).value();
    syn_.reset();
  }
  if (syn_) return;
  if (const Bytes bytes = far_end_.readable(); !bytes.empty() && has_room()) {
    network_.send(stream_, bytes);
    far_end_.consume(bytes.size());
  }
  // Closing a stream drops what it has yet to send, which may be a NOTIFICATION.
  if (far_end_.closed() || (far_end_.peer_closed() && network_.backlog(stream_) == 0)) {
    close_stream();
    if (far_end_.connected()) far_end_.close(now);
  }
}

bool TcpSplice::has_room() const { return network_.backlog(stream_) < kMaxBacklogBytes; }

void TcpSplice::close_stream() {
  if (stream_ != runtime::StreamId{}) network_.close(stream_);
  stream_ = {};
}

}  // namespace perch::evpn
