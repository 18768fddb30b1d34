#include "node/seals.h"

namespace perch::node {
namespace {

using wire::FabricHeader;

constexpr size_t kMaxSessionsEach = 64;
constexpr uint64_t kNoticeBit = uint64_t{1} << 63;  // of a sequence number
constexpr Duration kIntroductionGap = 5ms;
constexpr Duration kKeepKeysWhileHeard = 100ms;

// Checking a certificate takes some tenths of a millisecond, and ours is ten times the size of a heartbeat.
constexpr Rate kMeetings{500, 20ms};
constexpr Rate kAnswersToStrangers{500, 200ms};

struct Party {
  Ipv4Address address;
  Incarnation incarnation{};
};

security::Gmac::Key key_for(const security::Secret& secret, Party from, Party to) {
  Buffer purpose = copy_of(bytes_of("perch fabric"));
  Appender out(purpose);
  for (const Party party : {from, to}) {
    out.u32(party.address.value);
    out.u64(raw(party.incarnation));
  }
  return security::derive_key(secret, purpose);
}

security::Gmac::Nonce nonce_for(Endpoint from, Endpoint to, uint64_t sequence) {
  return {uint32_t{from.port} << 16 | to.port, sequence};
}

bool has_tag(security::Gmac& key, security::Gmac::Nonce nonce, Bytes datagram) {
  return key.verify(nonce, datagram.subspan(FabricHeader::kSequenceAt),
                    datagram.subspan(FabricHeader::kTagAt, FabricHeader::kTagBytes));
}

}  // namespace

Seals::Seals(Incarnation self, Endpoint local, std::shared_ptr<const security::Introducer> introducer)
    : self_(self), local_(local), introducer_(std::move(introducer)) {
  // The libraries set themselves up at their first use, which can take milliseconds. No packet is waiting
  // yet.
  security::Gmac(key_for({}, {}, {})).tag({}, {});
}

Seals::Keys::Keys(Known known, Ipv4Address local, Incarnation ours, Incarnation theirs)
    : peer(std::move(known)),
      both{key_for(peer->secret, {local, ours}, {peer->identity.address, theirs}),
           key_for(peer->secret, {peer->identity.address, theirs}, {local, ours})},
      out(both.out),
      in(both.in) {}

bool Seals::seal(Time now, Endpoint to, MutableBytes datagram) {
  Peer& peer = peers_[to.address];
  if (!peer.is_trusted()) return false;
  Reader in(datagram);
  const FabricHeader header = wire::read_fabric_header(in).value();
  const Incarnation theirs = header.to;
  Session* session = find_session(now, peer, theirs);
  if (session == nullptr)
    session = &add_session(peer, theirs, std::make_unique<Keys>(peer.known, local_.address, self_, theirs));

  sealed_ += 2;
  session->sequence = wire::next_sequence(session->sequence, header.kind);
  const MutableBytes covered = datagram.subspan(FabricHeader::kSequenceAt);
  store_be(covered.data(), session->sequence);
  std::ranges::copy(session->keys->out.tag(nonce_for(local_, to, session->sequence), covered),
                    &datagram[FabricHeader::kTagAt]);
  return true;
}

std::optional<Seals::NoticeKeys> Seals::key_toward(Time now, Ipv4Address at, Incarnation theirs) {
  const auto found = peers_.find(at);
  if (found == peers_.end() || !found->second.is_trusted()) return std::nullopt;
  Peer& peer = found->second;
  const Session* session = find_session(now, peer, theirs);
  // To make room would cost a derivation for each of that peer's links, in every round.
  if (session == nullptr && peer.sessions.size() == kMaxSessionsEach) return std::nullopt;
  // The round that sends the first bundle may be the last for a while.
  if (session == nullptr)
    session = &add_session(peer, theirs, std::make_unique<Keys>(peer.known, local_.address, self_, theirs));
  return session->keys->both;
}

void Seals::seal_notice(const security::Gmac::Key& key, uint16_t from_port, uint16_t to_port, uint64_t number,
                        MutableBytes datagram) {
  const uint64_t sequence = kNoticeBit | number;
  const MutableBytes covered = datagram.subspan(FabricHeader::kSequenceAt);
  store_be(covered.data(), sequence);
  std::ranges::copy(
      security::Gmac(key).tag(nonce_for({.port = from_port}, {.port = to_port}, sequence), covered),
      &datagram[FabricHeader::kTagAt]);
}

bool Seals::is_sealed(const security::Gmac::Key& key, uint16_t from_port, uint16_t to_port, uint64_t sequence,
                      Bytes datagram) {
  security::Gmac gmac(key);
  return has_tag(gmac, nonce_for({.port = from_port}, {.port = to_port}, sequence), datagram);
}

Result<security::NodeRole, Rejection> Seals::open(Time now, Endpoint from, const FabricHeader& header,
                                                  Bytes datagram) {
  const auto found = peers_.find(from.address);
  if (found == peers_.end() || !found->second.is_trusted()) return Rejection::unknown_sender;
  Peer& peer = found->second;
  if (header.from == self_) return Rejection::impostor;  // our own, turned round

  // Nothing is remembered of a datagram before it has proved genuine.
  Session* session = header.to == self_ ? find_session(now, peer, header.from) : nullptr;
  auto new_keys = session == nullptr
                      ? std::make_unique<Keys>(peer.known, local_.address, header.to, header.from)
                      : nullptr;
  Keys& keys = session == nullptr ? *new_keys : *session->keys;
  if (!has_tag(keys.in, nonce_for(from, local_, header.sequence), datagram)) return Rejection::bad_seal;
  // What is meant for an earlier process only gets the answer that it is gone, which stays true.
  if (header.to != self_) return keys.peer->identity.role;

  if (session == nullptr) session = &add_session(peer, header.from, std::move(new_keys));
  if (header.kind == wire::BundleKind::busy) {
    if (header.sequence <= session->latest_notice) return Rejection::replayed;
    session->latest_notice = header.sequence;
  } else if (!session->window.admit(header.sequence)) {
    return Rejection::replayed;
  }
  session->heard_at = now;
  session->echo = std::max(session->echo, header.echo);
  return keys.peer->identity.role;
}

// A node may come back with a new certificate. But anybody can replay an old one, so that is not allowed to
// disturb a session that works.
Seals::Session* Seals::find_session(Time now, Peer& peer, Incarnation theirs) {
  for (auto session = peer.sessions.rbegin(); session != peer.sessions.rend(); ++session) {
    if (session->theirs != theirs) continue;
    if (session->keys->peer != peer.known &&
        (now - session->heard_at > kKeepKeysWhileHeard || session->keys->peer->standing.revoked()))
      session->keys = std::make_unique<Keys>(peer.known, local_.address, self_, theirs);
    return &*session;
  }
  return nullptr;
}

// By echo, which is our own clock, so that replaying the dead cannot push out the living.
Seals::Session& Seals::add_session(Peer& peer, Incarnation theirs, std::unique_ptr<Keys> keys) const {
  if (peer.sessions.size() == kMaxSessionsEach)
    peer.sessions.erase(std::ranges::min_element(peer.sessions, {}, &Session::echo));
  return peer.sessions.emplace_back(Session{theirs, std::move(keys), sealed_});
}

Result<Ok, Rejection> Seals::meet(Time now, Ipv4Address from, Bytes certificate) {
  const auto found = peers_.find(from);
  if (found != peers_.end() && found->second.is_trusted() &&
      std::ranges::equal(found->second.certificate, certificate))
    return Ok{};
  if (meetings_in_round_ == kMeetingsPerRound || !meetings_.is_ready(now, kMeetings) ||
      !attempts_.take(now, from))
    return Rejection::unknown_sender;
  meetings_.charge(now, kMeetings, 1);
  auto met = introducer_->meet(certificate);
  if (!met || met->identity.address != from) return Rejection::bad_certificate;
  if (met->identity.role == security::NodeRole::controller) return Rejection::wrong_role;

  attempts_.note_success(from);
  ++meetings_in_round_;  // so strangers use up nothing of it
  Peer& peer = peers_[from];
  peer.known = std::make_shared<security::Acquaintance>(*std::move(met));
  peer.certificate = copy_of(certificate);
  peer.introduce_at = {};
  return Ok{};
}

bool Seals::may_introduce(Time now, Ipv4Address to) {
  const auto found = peers_.find(to);
  if (found == peers_.end()) return strangers_.take(now, kAnswersToStrangers);
  if (now < found->second.introduce_at) return false;
  found->second.introduce_at = now + kIntroductionGap;
  return true;
}

}  // namespace perch::node
