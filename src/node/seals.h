#pragma once

// Proves which node a datagram of the fabric comes from, and that it has not come before.
//
// Two nodes that have seen each other's certificates share a secret. From it, each direction between two of
// their processes has a key of its own, so a restart needs no memory of nonces, and nothing sent to an
// earlier process is valid for a later one. A node that lacks the secret sends its certificate in place of
// the datagram, which is lost like any other, and gets the peer's in return. No controller takes part.
//
// A host and its solos have one certificate, and a "gone" speaks of an address and port. So the key names
// both addresses, in order, and the nonce both ports: a datagram is valid only between the endpoints it was
// sent between.

#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/token_bucket.h"
#include "node/replay_window.h"
#include "security/attempts.h"
#include "security/gmac.h"
#include "wire/fabric.h"

namespace perch::node {

enum class Rejection : uint8_t { unknown_sender, bad_seal, replayed, bad_certificate, impostor, wrong_role };
inline constexpr std::array<std::string_view, 6> kRejectionNames{"unknown_sender",  "bad_seal", "replayed",
                                                                 "bad_certificate", "impostor", "wrong_role"};

class Seals {
 public:
  Seals(Incarnation self, Endpoint local, std::shared_ptr<const security::Introducer> introducer);

  // Fills in the sequence number and tag. False if the node at `to` has yet to be met.
  [[nodiscard]] bool seal(Time now, Endpoint to, MutableBytes datagram);

  // Another thread seals busy notices and opens their answers, and is given the keys. Both are numbered
  // apart.
  struct NoticeKeys {
    security::Gmac::Key out;
    security::Gmac::Key in;

    bool operator==(const NoticeKeys&) const = default;
  };
  [[nodiscard]] std::optional<NoticeKeys> key_toward(Time now, Ipv4Address at, Incarnation theirs);
  static void seal_notice(const security::Gmac::Key& key, uint16_t from_port, uint16_t to_port,
                          uint64_t number, MutableBytes datagram);
  // It may be a replay.
  [[nodiscard]] static bool is_sealed(const security::Gmac::Key& key, uint16_t from_port, uint16_t to_port,
                                      uint64_t sequence, Bytes datagram);

  // The role of the node at `from`, if the datagram is its own and new.
  Result<security::NodeRole, Rejection> open(Time now, Endpoint from, const wire::FabricHeader& header,
                                             Bytes datagram);

  Result<Ok, Rejection> meet(Time now, Ipv4Address from, Bytes certificate);

  // Only a few certificates are checked in a round, so that a node that is short of CPU goes on reporting.
  // Returns whether this one has had its fill.
  bool end_round() { return std::exchange(meetings_in_round_, 0) == kMeetingsPerRound; }

  // Whether our certificate may be sent there now. Anybody can make us want to.
  [[nodiscard]] bool may_introduce(Time now, Ipv4Address to);
  [[nodiscard]] Bytes certificate() const { return introducer_->certificate(); }

 private:
  static constexpr int kMeetingsPerRound = 4;

  using Known = std::shared_ptr<const security::Acquaintance>;

  struct Keys {
    Keys(Known known, Ipv4Address local, Incarnation ours, Incarnation theirs);

    Known peer;
    NoticeKeys both;
    security::Gmac out;
    security::Gmac in;
  };

  struct Session {
    Incarnation theirs{};
    std::unique_ptr<Keys> keys;
    uint64_t sequence = 0;
    ReplayWindow window;
    Time heard_at{};
    Time echo{};
    uint64_t latest_notice = 0;
  };

  struct Peer {
    Known known;
    Buffer certificate;
    std::vector<Session> sessions;
    Time introduce_at{};

    [[nodiscard]] bool is_trusted() const { return known && !known->standing.revoked(); }
  };

  Session* find_session(Time now, Peer& peer, Incarnation theirs);
  Session& add_session(Peer& peer, Incarnation theirs, std::unique_ptr<Keys> keys) const;

  Incarnation self_;
  Endpoint local_;
  std::shared_ptr<const security::Introducer> introducer_;
  absl::flat_hash_map<Ipv4Address, Peer> peers_;
  uint64_t sealed_ = 0;  // in all sessions, so one that is made again starts beyond its old nonces
  TokenBucket meetings_;
  int meetings_in_round_ = 0;
  security::Attempts attempts_;
  TokenBucket strangers_;
};

}  // namespace perch::node
