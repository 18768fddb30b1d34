#include "runtime/stream_set.h"

#include <cerrno>

#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "runtime/round.h"
#include "runtime/system.h"
#include "runtime/tcp_socket.h"

namespace perch::runtime {
namespace {

constexpr size_t kNotableBacklogBytes = 16 << 10;

constexpr size_t kUncountedBytes = 256 << 10;  // of one stream
constexpr size_t kMaxStrangers = 1024;
constexpr size_t kAcceptsInRound = kMaxStrangers / 16;  // so that each has rounds enough for its handshake
constexpr Duration kStrangersTime = 5s;
constexpr Rate kHandshakesFromOneAddress{100, 1s};
constexpr Rate kComplaints{1, 10s};

// A refusal is taken as proof that a process is gone, so no other error may pass for one.
CloseReason reason_for(int connect_error) {
  return connect_error == ECONNREFUSED ? CloseReason::refused : CloseReason::lost;
}

}  // namespace

StreamId StreamSet::connect(Endpoint to) { return add_attempt(connect_tcp(local_, to), to, tls_.get()); }

StreamId StreamSet::connect_to_router(Endpoint to, std::string_view md5_password) {
  const StreamId id = add_attempt(connect_tcp_to_router(local_, to, md5_password), to, nullptr);
  find(id)->stream.messages().set_unframed();
  return id;
}

StreamId StreamSet::add_attempt(Result<Descriptor, int> socket, Endpoint peer, SSL_CTX* context) {
  if (socket) return add(*std::move(socket), peer, context, /*connecting=*/true);
  const StreamId id = add(Descriptor(), peer, context, /*connecting=*/true);
  end(id, *find(id), reason_for(socket.error()));
  return id;
}

void StreamSet::accept_from(const Descriptor& listener) {
  for (size_t n = 0; n < kAcceptsInRound; ++n) {
    Descriptor socket = accept_tcp(listener);
    if (!socket) return;
    // A caller that gave up while it waited is not worth a handshake.
    if (connections_.size() >= kMaxStreams || (tls_ && has_hung_up(socket))) continue;
    const Endpoint peer = remote_endpoint(socket);
    const StreamId id = add(std::move(socket), peer, tls_.get(), /*connecting=*/false);
    if (tls_) strangers_.emplace_back(id, monotonic_now() + kStrangersTime);
  }
}

// The oldest make room, so that idle connections cannot keep a node out.
void StreamSet::dismiss_strangers() {
  while (!strangers_.empty() &&
         (strangers_.size() > kMaxStrangers || monotonic_now() >= strangers_.front().second)) {
    if (identity(strangers_.front().first) == nullptr) close(strangers_.front().first);
    strangers_.pop_front();
  }
}

bool StreamSet::may_read(const Stream& stream) {
  if (!stream.awaits_handshake() || !has_input(stream.socket())) return true;
  if (handshakes_.size() > kMaxStreams) handshakes_.clear();
  const Time now = monotonic_now();
  return handshakes_[stream.peer_address()].take(now, kHandshakesFromOneAddress) &&
         attempts_.take(now, stream.peer_address());
}

// A stolen key must not use up the streams or the memory that other nodes need. A controller's are not
// counted, as it relays for many.
bool StreamSet::is_over_its_share(Stream& stream, bool is_new) const {
  if (stream.peer() == nullptr || stream.peer()->role == security::NodeRole::controller) return false;
  if (!is_new && stream.messages().unread_bytes() + stream.backlog() < kUncountedBytes) return false;
  size_t streams = 0;
  size_t unread = 0;
  size_t backlog = 0;
  for (const auto& [id, connection] : connections_) {
    Stream& other = connection->stream;
    if (connection->ended || other.peer() == nullptr || other.peer_address() != stream.peer_address())
      continue;
    ++streams;
    unread += other.messages().unread_bytes();
    backlog += other.backlog();
  }
  return (is_new && streams > kMaxStreamsOfOneNode) || unread > 2 * kMaxMessageBytes ||
         backlog > kMaxBacklogBytes + kMaxMessageBytes;
}

const security::Identity* StreamSet::identity(StreamId id) const {
  const Connection* connection = find(id);
  return connection == nullptr ? nullptr : connection->stream.peer();
}

Buffer StreamSet::certificate(StreamId id) const {
  return identity(id) == nullptr ? Buffer{} : find(id)->stream.peer_certificate();
}

StreamId StreamSet::add(Descriptor socket, Endpoint peer, SSL_CTX* context, bool connecting) {
  using Side = security::TlsSession::Side;
  const Stream::Tls tls{context, connecting ? Side::client : Side::server, peer.address};
  const StreamId id{++last_id_};
  if (socket) poller_.watch(socket.get(), raw(id), connecting ? EPOLLIN | EPOLLOUT : EPOLLIN);
  const Ends ends{peer, local_endpoint(socket).port};
  if (socket) by_ends_[ends] = id;
  connections_[id] = std::make_shared<Connection>(Connection{.stream = Stream(std::move(socket), tls),
                                                             .ends = ends,
                                                             .bell = connecting ? Bell(peer) : Bell(),
                                                             .connecting = connecting,
                                                             .awaits_room = connecting});
  return id;
}

StreamSet::Connection* StreamSet::find(StreamId id) const {
  const auto found = connections_.find(id);
  return found == connections_.end() ? nullptr : found->second.get();
}

void StreamSet::send(StreamId id, Bytes message, bool is_hurried) {
  Connection* connection = find(id);
  if (connection == nullptr || connection->ended) return;
  const size_t backlog = connection->stream.backlog();
  if (backlog > kMaxBacklogBytes || message.size() > kMaxMessageBytes)
    return end(id, *connection, CloseReason::lost);
  if (backlog == 0 && !connection->awaits_room) unflushed_.push_back(id);
  if (is_hurried || backlog == 0)
    connection->may_wait_until = is_hurried ? Time{} : monotonic_now() + kLongestUnhurriedWait / 4;
  connection->stream.queue(message);
  connection->bell.on_queued(is_hurried);
}

void StreamSet::close(StreamId id) {
  Connection* connection = find(id);
  if (connection == nullptr) return;
  end(id, *connection, CloseReason::lost);
  connections_.erase(id);
}

bool StreamSet::is_connected(StreamId id) const {
  const Connection* connection = find(id);
  return connection != nullptr && !connection->connecting;
}

size_t StreamSet::backlog(StreamId id) const {
  const Connection* connection = find(id);
  return connection == nullptr ? 0 : connection->stream.backlog();
}

void StreamSet::on_event(StreamId id, uint32_t events) {
  Connection* connection = find(id);
  if (connection == nullptr || connection->ended) return;
  if (std::exchange(connection->connecting, false)) {
    const int error = connect_outcome(connection->stream.socket());
    if (error != 0) return end(id, *connection, reason_for(error));
  }
  if ((events & EPOLLOUT) != 0) write(id, *connection);
  if ((events & ~EPOLLOUT) != 0) give_turn(id, *connection);
}

bool StreamSet::take_ring(const Datagram& datagram) {
  const std::optional<Ring> rung = Ring::decode(datagram.bytes);
  if (!rung) return false;
  const auto found = by_ends_.find(Ends{{datagram.peer.address, rung->from}, rung->to});
  if (found == by_ends_.end()) return true;
  const StreamId id = found->second;
  Connection& connection = *find(id);
  if (!connection.bell.has_been_rung()) {
    unhurried_.watch(connection.stream.socket().get(), raw(id), EPOLLIN);
    ++unhurried_streams_;
    heeded_.push_back(id);
  } else if (!std::exchange(connection.wakes, true)) {
    update_events(id, connection);
    heeded_.push_back(id);
  }
  if (connection.bell.on_rung(monotonic_now(), datagram.peer, *rung)) ring(connection, datagram.peer);
  return true;
}

void StreamSet::ring(const Connection& connection, Endpoint at) {
  const auto& [peer, port] = connection.ends;
  send_ring_({at, Ring{port, peer.port, connection.bell.has_been_rung()}.encode()});
}

void StreamSet::stop_heeding() {
  std::erase_if(heeded_, [this](StreamId id) {
    Connection* connection = find(id);
    if (connection == nullptr || connection->ended) return true;
    connection->wakes = connection->bell.is_heeded(monotonic_now());
    if (!connection->wakes) update_events(id, *connection);
    return !connection->wakes;
  });
}

// The peer's end always wakes the node.
void StreamSet::update_events(StreamId id, const Connection& connection) {
  const uint32_t input = connection.wakes ? EPOLLIN : EPOLLRDHUP;
  poller_.change(connection.stream.socket().get(), raw(id),
                 connection.awaits_room ? input | EPOLLOUT : input);
}

bool StreamSet::flush(bool has_more_work) {
  dismiss_strangers();
  stop_heeding();
  bool made_room = false;
  const Time now = has_more_work ? monotonic_now() : kNever;
  std::erase_if(unflushed_, [&](StreamId id) {
    Connection* connection = find(id);
    if (connection == nullptr || connection->ended) return true;
    const bool is_notable = connection->stream.backlog() >= kNotableBacklogBytes;
    if (now < connection->may_wait_until && !is_notable) return false;
    made_room |= is_notable;
    write(id, *connection);
    return true;
  });
  return made_room;
}

void StreamSet::write(StreamId id, Connection& connection) {
  // A failed write is left for the reading side to notice, after the peer's last messages.
  if (!connection.stream.write()) return give_turn(id, connection);
  const bool more = connection.stream.has_output();
  if (const auto at = connection.bell.take_ring(monotonic_now(), connection.stream.backlog() != 0))
    ring(connection, *at);
  if (more != std::exchange(connection.awaits_room, more)) update_events(id, connection);
}

// The node hears of it in the stream's next turn.
void StreamSet::end(StreamId id, Connection& connection, CloseReason reason) {
  if (connection.ended) return;
  connection.ended = reason;
  if (connection.stream.socket()) poller_.forget(connection.stream.socket().get());
  if (connection.bell.has_been_rung()) {
    unhurried_.forget(connection.stream.socket().get());
    --unhurried_streams_;
  }
  if (const auto found = by_ends_.find(connection.ends); found != by_ends_.end() && found->second == id)
    by_ends_.erase(found);
  give_turn(id, connection);
}

void StreamSet::give_turn(StreamId id, Connection& connection) {
  if (!std::exchange(connection.has_turn, true)) turns_.push_back(id);
}

void StreamSet::deliver(Node& node, Time until) {
  for (size_t waiting = turns_.size(); waiting > 0; --waiting) {
    const StreamId id = turns_.front();
    turns_.pop_front();
    take_turn(id, node, until);
    if (monotonic_now() >= until) return;
  }
}

void StreamSet::take_turn(StreamId id, Node& node, Time until) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  // The node may close the stream while it still looks at a message.
  const std::shared_ptr<Connection> connection = found->second;
  connection->has_turn = false;

  MessageReader& messages = connection->stream.messages();
  for (auto message = read_message(id, *connection); message; message = messages.next()) {
    node.on_message(id, *message);
    if (!connections_.contains(id)) return;
    if (monotonic_now() >= until) return give_turn(id, *connection);
  }
  messages.trim();
  if (messages.broken()) end(id, *connection, CloseReason::lost);
  if (connection->ended) {
    connections_.erase(id);
    node.on_closed(id, *connection->ended);
  }
}

// Leaves bytes in the kernel while whole messages wait here, so that a slow node slows its sender.
std::optional<Bytes> StreamSet::read_message(StreamId id, Connection& connection) {
  MessageReader& messages = connection.stream.messages();
  if (auto message = messages.next(); message || connection.ended) return message;
  Stream& stream = connection.stream;
  connection.bell.on_read(monotonic_now());
  const bool was_stranger = stream.peer() == nullptr;
  if (!may_read(stream) || !stream.read(scratch_)) {
    end(id, connection, CloseReason::lost);
    if (!stream.tls_failure().empty() && complaints_.take(monotonic_now(), kComplaints))
      spdlog::warn("event=tls_failed peer={} cause={:?}", stream.peer_address(), stream.tls_failure());
  } else if (tls_ && stream.has_output() && !connection.awaits_room) {
    unflushed_.push_back(id);
  }
  if (was_stranger && stream.peer() != nullptr) attempts_.note_success(stream.peer_address());
  if (is_over_its_share(stream, was_stranger)) {
    messages = {};
    end(id, connection, CloseReason::lost);
  }
  return messages.next();
}

}  // namespace perch::runtime
