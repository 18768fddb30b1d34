#include "border/aged_rds.h"

#include "bgp/update_writer.h"
#include "border/peer.h"

namespace perch::border {
namespace {

using bgp::Notice;

constexpr Duration kBetweenPolls = 1s;

constexpr size_t kMostRds = 1 << 18;  // more than any site has

// As the seconds that are left: the RD has no dead route any more.
constexpr uint8_t kRevoked = UINT8_MAX;

// As the subject of `heeds_ages`: the sender has heard the receiver say so too, and needs no answer.
constexpr Ipv4Address kHasHeard{1};

// The RD's first half stands for the membership's AS.
void send_age(Time now, bgp::Session& session, AgedRds::Rd rd, uint8_t left_s) {
  const Target target{raw(notice(Notice::aged_rd, {static_cast<uint32_t>(raw(rd))})) | uint64_t{left_s}
                                                                                           << 32};
  Buffer message;
  bgp::encode_membership(message, static_cast<config::Asn>(raw(rd) >> 32), target,
                         session.settings().router_id);
  session.established()->write(now, message);
}

bool is_settled(const Rib& rib, Ipv4Address peer, AgedRds::Rd rd) {
  return std::ranges::none_of(kFamilies, [&](Family family) {
    return rib.may_keep_routes_inside({rd, family}) || rib.has_yet_to_withdraw(peer, {rd, family});
  });
}

}  // namespace

void AgedRds::offer(Time now, bgp::Session& session) {
  if (session.established() != nullptr && !std::exchange(has_offered_, true))
    send_membership(now, session, notice(Notice::heeds_ages, is_heeded_ ? kHasHeard : Ipv4Address{}), true);
}

bool AgedRds::take(Time now, const bgp::Membership& membership) {
  if (membership.length != Membership::kWholeLength) return false;
  if (membership.target == notice(Notice::heeds_ages, subject_of(membership))) {
    // It may have run an earlier release when we said so.
    if (subject_of(membership) != kHasHeard) has_offered_ = false;
    has_asked_ |= !std::exchange(is_heeded_, true);
    return true;
  }
  const uint64_t bits = raw(membership.target);
  if (bits >> 48 != raw(Notice::aged_rd)) return false;
  const Rd rd{uint64_t{membership.origin} << 32 | subject_of(membership).value};
  if (const auto left_s = static_cast<uint8_t>(bits >> 32); left_s == kRevoked) {
    named_.erase(rd);
  } else if (named_.size() < kMostRds) {
    named_.try_emplace(rd, now + left_s * 1s);
  }
  return true;
}

void AgedRds::tell(Time now, bgp::Session& session, Rd rd, Time died_at) {
  if (!is_heeded_ || !told_.insert(rd).second) return;
  const Duration left = std::clamp<Duration>(died_at + kWholeOffer - now, 0s, kWholeOffer);
  send_age(now, session, rd, static_cast<uint8_t>(left / 1s));
  poll_at_ = std::min(poll_at_, now + kBetweenPolls);
}

void AgedRds::on_down() {
  for (const auto& [rd, until] : std::exchange(named_, {})) {
    Time& earliest = expiring_.try_emplace(rd, until).first->second;
    earliest = std::min(earliest, until);
  }
  told_.clear();
  has_offered_ = is_heeded_ = has_asked_ = false;
  poll_at_ = expiring_.empty() ? kNever : Time{};
}

void AgedRds::poll(Time now, bgp::Session& session, Rib& rib, bool has_stale_routes) {
  if (!has_stale_routes) expiring_.clear();
  if (now < poll_at_) return;
  const Ipv4Address peer = session.settings().remote.v4();
  std::erase_if(expiring_, [&](const auto& each) {
    if (now >= each.second) rib.flush_stale_in(peer, each.first);
    return now >= each.second;
  });
  std::erase_if(told_, [&](Rd rd) {
    if (!is_settled(rib, peer, rd)) return false;
    send_age(now, session, rd, kRevoked);
    return true;
  });
  poll_at_ = expiring_.empty() && told_.empty() ? kNever : now + kBetweenPolls;
}

}  // namespace perch::border
