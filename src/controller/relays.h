#pragma once

// A follower's part in reaching a node that the leader cannot. For each node that asks, it opens a stream to
// the leader, says there whose stream this is, and passes the messages on both ways, unread and in order.
// When either stream ends, so does the other. So the node and the leader treat it as they would a direct
// stream.

#include <map>

#include "base/token_bucket.h"
#include "proto/control.pb.h"
#include "runtime/node.h"

namespace perch::controller {

class Relays {
 public:
  explicit Relays(runtime::Network& network) : network_(network) {}

  // Does nothing if that address has asked too often, as each relay costs the leader a handshake.
  void open(runtime::StreamId node, const proto::Hello& hello, Endpoint leader);

  [[nodiscard]] bool is_from_node(runtime::StreamId stream) const { return to_leader_.contains(stream); }
  [[nodiscard]] bool is_from_leader(runtime::StreamId stream) const { return to_node_.contains(stream); }

  // Each returns false if the relay should be ended.
  [[nodiscard]] bool pass_to_leader(runtime::StreamId from, Bytes message);
  [[nodiscard]] bool pass_to_node(runtime::StreamId from, Bytes message);

  // Returns the relay's other stream, which the caller closes.
  std::optional<runtime::StreamId> forget(runtime::StreamId stream);

  // The nodes' streams.
  [[nodiscard]] std::vector<runtime::StreamId> all() const;

 private:
  runtime::Network& network_;
  std::map<runtime::StreamId, runtime::StreamId> to_leader_;
  std::map<runtime::StreamId, runtime::StreamId> to_node_;
  std::map<uint32_t, TokenBucket> requests_;  // by address
};

}  // namespace perch::controller
