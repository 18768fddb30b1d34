#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/token_bucket.h"
#include "runtime/bell.h"
#include "runtime/node.h"
#include "runtime/poller.h"
#include "runtime/stream.h"
#include "security/attempts.h"

namespace perch::runtime {

// A node's streams. Those with something to deliver take turns; what is sent to one in a round leaves in one
// write. A stream's token in the Poller is its id.
//
// A step of a TLS handshake is one turn, so it holds up packets no longer than a message does. Until its
// handshake is done an inbound stream is a stranger, of which the node knows nothing.
class StreamSet {
 public:
  static constexpr size_t kMaxStreams = 4096;
  static constexpr size_t kMaxStreamsOfOneNode = 256;               // a host and its solos need 132
  static constexpr size_t kMaxBacklogBytes = 4 * kMaxMessageBytes;  // past it a stream is lost

  using SendRing = std::function<void(const Datagram&)>;

  // The node sleeps on `poller`, and only looks at `unhurried` in each round.
  StreamSet(Poller& poller, Poller& unhurried, Ipv4Address local, SendRing send_ring)
      : poller_(poller), unhurried_(unhurried), local_(local), send_ring_(std::move(send_ring)) {}

  void secure(const security::Credentials& credentials) {
    tls_ = security::TlsSession::context_for(credentials);
  }

  StreamId connect(Endpoint to);
  StreamId connect_to_router(Endpoint to, std::string_view md5_password);
  void accept_from(const Descriptor& listener);
  void send(StreamId id, Bytes message, bool is_hurried);
  void close(StreamId id);
  [[nodiscard]] bool is_connected(StreamId id) const;
  [[nodiscard]] size_t backlog(StreamId id) const;
  [[nodiscard]] const security::Identity* identity(StreamId id) const;
  [[nodiscard]] Buffer certificate(StreamId id) const;

  void on_event(StreamId id, uint32_t events);

  // False unless the datagram is a Ring.
  bool take_ring(const Datagram& datagram);
  [[nodiscard]] bool has_unhurried() const { return unhurried_streams_ != 0; }

  // Delivers at least one message or closure if there is any, and stops once `until` has passed.
  void deliver(Node& node, Time until);

  // Returns whether it wrote so much that a sender may have been waiting for the backlog to shrink.
  // If another round follows at once, a few unhurried messages wait a little for those that it may add.
  bool flush(bool has_more_work = false);

  [[nodiscard]] bool has_deliveries() const { return !turns_.empty(); }

 private:
  using Ends = std::pair<Endpoint, uint16_t>;  // the peer's, and our port

  struct Connection {
    Stream stream;
    Ends ends;
    Bell bell;
    bool wakes = true;  // the node, when it has input
    bool connecting = false;
    bool has_turn = false;
    bool awaits_room = false;  // the Poller says when to write
    std::optional<CloseReason> ended;
    Time may_wait_until{};  // what it has queued
  };

  StreamId add(Descriptor socket, Endpoint peer, SSL_CTX* context, bool connecting);
  StreamId add_attempt(Result<Descriptor, int> socket, Endpoint peer, SSL_CTX* context);
  void dismiss_strangers();
  [[nodiscard]] bool may_read(const Stream& stream);
  [[nodiscard]] bool is_over_its_share(Stream& stream, bool is_new) const;
  [[nodiscard]] Connection* find(StreamId id) const;
  void write(StreamId id, Connection& connection);
  void update_events(StreamId id, const Connection& connection);
  void ring(const Connection& connection, Endpoint at);
  void stop_heeding();
  void end(StreamId id, Connection& connection, CloseReason reason);
  void give_turn(StreamId id, Connection& connection);
  void take_turn(StreamId id, Node& node, Time until);
  std::optional<Bytes> read_message(StreamId id, Connection& connection);

  Poller& poller_;
  Poller& unhurried_;
  Ipv4Address local_;
  SendRing send_ring_;
  absl::flat_hash_map<Ends, StreamId> by_ends_;
  std::vector<StreamId> heeded_;  // those that have been rung, and still wake the node
  size_t unhurried_streams_ = 0;
  uint64_t last_id_ = 0;
  absl::flat_hash_map<StreamId, std::shared_ptr<Connection>> connections_;
  std::deque<StreamId> turns_;
  std::vector<StreamId> unflushed_;
  security::TlsSession::Context tls_;
  std::deque<std::pair<StreamId, Time>> strangers_;  // and when each is to be dismissed
  absl::flat_hash_map<Ipv4Address, TokenBucket> handshakes_;
  security::Attempts attempts_;
  TokenBucket complaints_;
  Buffer scratch_ = Buffer(256 << 10);  // a stream is read once in a round, so this bounds the pace of a copy
};

}  // namespace perch::runtime
