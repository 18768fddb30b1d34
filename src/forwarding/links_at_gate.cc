// The part of Links that leaves BFD sessions to the gate while they are Up; see io/bfd/README.md.

#include "forwarding/links.h"

namespace perch::forwarding {

using Ending = fib::BfdEntry::Ending;
using wire::BfdState;

void Links::on_gates_word(Time now, const BfdWord& word, LinkListener& listener) {
  using enum BfdWord::Kind;
  ++bfd_changes_;
  if (!bfd_.empty()) bfd_at_ = now;
  // The last owner may have shaken hands since this copy last heard from it.
  least_serial_ = std::max(least_serial_, uint64_t{raw(word.epoch)} << 32);
  if (word.kind == asked) awaits_gates_sessions_ = true;
  if (word.kind == last_page || word.kind == refused) awaits_gates_sessions_ = false;
  if (word.kind == taken || word.kind == refused) {
    if (is_bfd_at_gate_) resume(now);  // their detection times have stood still
    is_bfd_at_gate_ = word.kind == taken;
  }
  // Whatever the gate has, it has kept to itself.
  if (!word.sessions.empty()) is_bfd_at_gate_ = true;
  for (const fib::BfdEntry& entry : word.sessions) {
    auto* peer = const_cast<BfdPeer*>(find_bfd(routing::Adjacency{entry.circuit, entry.peer}, entry.port));
    if (peer == nullptr) continue;
    if (word.kind != endings) adopt_bfd(now, *peer, entry, listener);
    if (entry.ending != Ending::none) end_bfd(now, *peer, entry, listener);
  }
}

// Only what has happened since this copy's latest knowledge.
void Links::adopt_bfd(Time now, BfdPeer& peer, const fib::BfdEntry& entry, LinkListener& listener) {
  const bool is_own = entry.discriminator() == peer.session.discriminator();
  if ((is_own && entry.serial <= peer.serial) || !peer.is_wanted) return;
  peer.serial = entry.serial;
  if (entry.ending != Ending::none && entry.ending != Ending::timed_out) return;
  peer.adopted_hop = entry.hop;
  peer.session.adopt(now, entry);
  if (entry.ending == Ending::timed_out) return;
  listener.on_bfd_event(peer.neighbour.address, BfdEvent::up);
  report_bfd(now, BfdSession::Change::up, peer, listener, /*by_packet=*/true);
}

void Links::end_bfd(Time now, BfdPeer& peer, const fib::BfdEntry& entry, LinkListener& listener) {
  if (peer.session.state() != BfdState::up || entry.discriminator() != peer.session.discriminator() ||
      entry.serial < peer.serial)
    return;
  if (entry.ending == Ending::by_peer) return on_bfd_packet(now, peer, entry.heard, listener);
  if (entry.ending == Ending::timed_out) {
    peer.session.note_timeout(now - std::clamp<Duration>(entry.ended_ago, 0s, 24h));
    return expire_bfd(now, peer, /*grace=*/0s, listener);
  }
  peer.session = BfdSession(now, random_.next());
  peer.serial = 0;
  set_verdict(now, peer, BfdPeer::Verdict::starting);
  configure_bfd(now);
}

// As each of their packets would, if it came here.
void Links::confirm_bfd_peers(Time now) {
  for (const BfdPeer& peer : bfd_) {
    const Interface* on = is_at_gate(peer) ? interfaces_->find(peer.neighbour.circuit) : nullptr;
    if (on != nullptr) neighbours_.confirm(now, *on, peer.neighbour.address);
  }
}

std::vector<fib::BfdEntry> Links::bfd_entries(const LinkView& above) const {
  std::vector<fib::BfdEntry> entries;
  for (const BfdPeer& peer : bfd_) {
    if (peer.session.state() != BfdState::up) continue;
    fib::BfdEntry& entry = entries.emplace_back(way_to(peer, above));
    entry.serial = peer.serial;
    entry.grace = grace_of(peer);
    peer.session.describe(entry);
  }
  return entries;
}

std::optional<uint64_t> Links::bfd_version() const {
  if (interfaces_->has_multihop_peers() || interfaces_->config().outline().border()) return std::nullopt;
  return bfd_changes_ + neighbours_.changes();
}

}  // namespace perch::forwarding
