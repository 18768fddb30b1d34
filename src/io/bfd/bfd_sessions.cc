#include "io/bfd/bfd_sessions.h"

namespace perch::io {

std::span<const BfdSession> BfdSessions::after(uint32_t discriminator) const {
  return {std::ranges::upper_bound(sessions_, discriminator, {}, &BfdSession::discriminator),
          sessions_.end()};
}

BfdSession* BfdSessions::find(uint32_t discriminator) {
  const auto found = std::ranges::lower_bound(sessions_, discriminator, {}, &BfdSession::discriminator);
  return found != sessions_.end() && found->discriminator() == discriminator ? &*found : nullptr;
}

BfdSession* BfdSessions::find(const IpAddress& sender, const wire::BfdPacket& packet) {
  if (packet.your_discriminator != 0) return find(packet.your_discriminator);
  const auto found = by_peer_.find({sender, packet.my_discriminator});
  return found != by_peer_.end() ? find(found->second) : nullptr;
}

BfdSession* BfdSessions::add(const BfdSession& session) {
  BfdSession* place = find(session.discriminator());
  if (place != nullptr) {
    forget_peer(*place);
    *place = session;
  } else if (sessions_.size() < kMost) {
    const auto next =
        std::ranges::lower_bound(sessions_, session.discriminator(), {}, &BfdSession::discriminator);
    place = &*sessions_.insert(next, session);
  } else {
    return nullptr;
  }
  by_peer_[{session.entry.peer, session.entry.heard.my_discriminator}] = session.discriminator();
  return place;
}

void BfdSessions::remove(uint32_t discriminator) {
  const BfdSession* session = find(discriminator);
  if (session == nullptr) return;
  forget_peer(*session);
  sessions_.erase(sessions_.begin() + (session - sessions_.data()));
}

void BfdSessions::remove_unnamed() {
  for (const BfdSession& session : sessions_) {
    if (!session.is_named) forget_peer(session);
  }
  std::erase_if(sessions_, [](const BfdSession& session) { return !session.is_named; });
}

void BfdSessions::forget_peer(const BfdSession& session) {
  const auto found = by_peer_.find({session.entry.peer, session.entry.heard.my_discriminator});
  if (found != by_peer_.end() && found->second == session.discriminator()) by_peer_.erase(found);
}

}  // namespace perch::io
