// From a peer's UPDATEs to the RIB.

#include "bgp/update_slice.h"
#include "border/peer.h"

namespace perch::border {
namespace {

using bgp::AfiSafi;

constexpr Cost kMessageCost = 500;
constexpr Cost kMessageByteCost = 3;
constexpr Cost kCrossingCost = 500;
constexpr Cost kMembershipCost = 1000;

constexpr size_t kMultiprotocol = 1;

// What a membership takes, and how much of that the RIB counts.
constexpr uint64_t kMembershipBytes = 330;
constexpr uint64_t kInterestBytes = 96;

// One peer's may take a thirty-second of the border's memory. The least is more than any sandbox names.
size_t most_memberships(const config::Site& site) {
  const uint64_t memory_bytes = site.borders ? uint64_t{site.borders->memory_mb} << 20 : 0;
  return std::clamp<size_t>(memory_bytes / 32 / kMembershipBytes, 256, 100'000);
}

// Stands for all that a peer has named beyond that. No peer can send it, and so none can withdraw it.
constexpr Membership kAllOthers{.length = 0, .origin = 1};

// For part of a target the peer is sent all routes, and discards those that it did not ask for.
Target wanted_by(const Membership& membership) {
  return membership.length == Membership::kWholeLength ? membership.target : kEveryTarget;
}

// Calls `apply(key, tag, prefixes)` for as much of `nlri` as fits the slice.
void take_runs(bgp::BasicUpdateSlice<Rib>& slice, const Rib& rib, const Peer& sender,
               const bgp::NlriList& nlri, const auto& apply) {
  nlri.for_each_run([&](bgp::VpnTag tag, std::span<const Prefix> prefixes) {
    if (sender.is_asbr() && !config::has_known_type(tag.rd)) return;
    if (sender.is_asbr()) tag.rd = config::rd_by_way_of(sender.address(), tag.rd);
    slice.take(prefixes, [&](std::span<const Prefix> rest, Cost allowance) {
      const TableKey key{tag.rd, bgp::family_of(nlri.kind())};
      const Cost until = rib.spent() + allowance;
      size_t taken = 0;
      while (taken < rest.size() && (taken == 0 || rib.spent() < until)) {
        const size_t count = std::min(rest.size() - taken, RdTable::kMostPrefixesInARecord);
        apply(key, tag, rest.subspan(taken, count));
        taken += count;
      }
      return taken;
    });
  });
}

}  // namespace

uint64_t Peer::allocated_bytes() const {
  return session_.allocated_bytes() + memberships_.size() * (kMembershipBytes - kInterestBytes);
}

bool Peer::can_read(const Rib& rib) const {
  return (session_.has_input() || memberships_by_ == kOverdue) && !rib.is_congested(address());
}

void Peer::read(PeerContext& context, Cost allowance) {
  const Cost until = context.rib.spent() + allowance;
  Listener listener(*this, context, until);
  const bgp::SessionContext lent = listener.lend();
  if (memberships_by_ == kOverdue) end_memberships(context.rib);
  while (context.rib.spent() < until && !context.rib.is_congested(address()) && session_.read(lent)) {
    context.rib.charge(kMessageCost);
    enforce_max_prefix(context);
  }
}

std::optional<bgp::Notification> Peer::Listener::on_update(bgp::Channel& channel, Bytes body) {
  if (!update_) update_.emplace();
  context_.rib.charge(kMessageByteCost * body.size());
  if (auto error = decode_update(body, {channel.families(), true, !peer_.is_asbr()}, *update_)) return error;
  return peer_.on_update(context_, channel, body, *update_, until_);
}

std::optional<bgp::Notification> Peer::on_update(PeerContext& context, bgp::Channel& channel, Bytes body,
                                                 const bgp::Update& update, Cost until) {
  Rib& rib = context.rib;
  if (channel.prefixes_read() == 0) {
    ++counters_.updates_received;
    helper_.last_update = context.now;
    if (channel.families().has(AfiSafi::rt_constraint) && update.has_memberships) {
      const auto changes = bgp::read_memberships(attributes_of(body));
      if (!changes) return bgp::Notification{bgp::ErrorCode::optional_attribute_error};
      rib.charge(kMembershipCost * (changes->withdrawn.size() + changes->announced.size()));
      if (!changes->announced.empty()) {
        if (targets_awaited_until_ != kNever) targets_awaited_until_ = context.now + kMembershipsWithin;
        if (is_client() && !context.named_senders.empty()) stale_pes_from_ = TableKey{};
      }
      for (const Membership& membership : changes->withdrawn) remove_membership(rib, membership);
      for (const Membership& membership : changes->announced) {
        if (role_ == config::PeerRole::site && aged_rds_.take(context.now, membership)) {
          start_export(rib);
        } else if (role_ == config::PeerRole::site && membership.length == Membership::kWholeLength &&
                   membership.origin == bgp::kEndOfTarget) {
          rib.flush_stale_with(address(), membership.target);
        } else if (!is_reflector() && is_about_pairs(membership.target)) {
          notices_about_pairs_.push_back(membership.target);
        } else {
          add_membership(context, membership);
        }
      }
    }
  }
  if (update.end_of_rib) on_end_of_rib(context, *update.end_of_rib);

  const auto withdraw = [&](TableKey key, bgp::VpnTag /*tag*/, std::span<const Prefix> prefixes) {
    rib.withdraw(address(), key, prefixes);
    unusable_.remove(key.rd, prefixes);
  };
  bgp::BasicUpdateSlice<Rib> slice(rib, channel.prefixes_read(), until);
  take_runs(slice, rib, *this, update.withdrawn[kMultiprotocol], withdraw);
  const bgp::NlriList& announced = update.announced[kMultiprotocol].nlri;
  auto path = announced.empty() ? std::nullopt : path_in(context, channel, update, body);
  // Its End-of-RIB says nothing, as that is forced at once after a late start.
  const Time recovery_ends_at = session_.changed_at() + kEndOfRibAfter;
  const auto held_until = is_client() && channel.has_peer_restarted() && context.now < recovery_ends_at
                              ? std::optional(recovery_ends_at)
                              : std::nullopt;
  const bool external = path && is_client() && take_external_mark(*path);
  take_runs(slice, rib, *this, announced,
            [&](TableKey key, bgp::VpnTag tag, std::span<const Prefix> prefixes) {
              // No sandbox can use a stack, and its first label alone would lead elsewhere.
              if (!path || tag.has_label_stack) {
                withdraw(key, tag, prefixes);
                const IpAddress& next_hop = update.announced[kMultiprotocol].next_hop;
                if (!is_client() && (tag.has_label_stack || !may_name(next_hop)) &&
                    (!is_asbr() || crossing_->inward(update.attributes)))
                  unusable_.add(tag, next_hop, prefixes);
                return;
              }
              unusable_.remove(key.rd, prefixes);
              path->label = tag.label;
              rib.announce(address(), key, *path, prefixes, external, held_until);
            });
  channel.set_prefixes_read(slice.is_cut_short() ? channel.prefixes_read() + slice.taken() : 0);
  return std::nullopt;
}

// A label means something only to the router that gave it, so a client or an ASBR speaks for itself alone.
bool Peer::may_name(const IpAddress& next_hop) const {
  return next_hop.family == Family::ipv4 && (next_hop.v4() == address() || !(is_client() || is_asbr()));
}

// Nothing if the UPDATE's routes are to be taken as withdrawn.
std::optional<Path> Peer::path_in(const PeerContext& context, const bgp::Channel& channel,
                                  const bgp::Update& update, Bytes body) {
  const IpAddress& next_hop = update.announced[kMultiprotocol].next_hop;
  const bool is_damaged = update.damage == bgp::Damage::treat_as_withdraw;
  // First, as an ASBR may send our own routes back with their next hops.
  std::optional<Buffer> crossed;
  if (is_asbr() && !is_damaged) {
    context.rib.charge(kCrossingCost);
    crossed = crossing_->inward(update.attributes);
    if (!crossed) return std::nullopt;
  }
  if (is_damaged || !may_name(next_hop)) {
    if (channel.prefixes_read() == 0) ++counters_.treated_as_withdrawn;
    counters_.last_damaged = is_damaged ? update.damaged : bgp::AttributeType::next_hop;
    return std::nullopt;
  }
  // A reflector's copy of the route of a site that we peer with could only outvote that site's withdrawal.
  const auto reflect_unless_from = [&](std::span<const Ipv4Address> clusters) {
    return reflect(crossed ? *crossed : attributes_of(body), {.cluster_id = session_.settings().router_id,
                                                              .originator = channel.received().router_id,
                                                              .known_clusters = clusters});
  };
  auto attributes = reflect_unless_from(is_reflector() ? context.site_clusters : context.own_clusters);
  if (!attributes) {
    context.has_dropped_copies = context.has_dropped_copies || reflect_unless_from(context.own_clusters);
    return std::nullopt;
  }
  return Path{.next_hop = next_hop.v4(), .attributes = *std::move(attributes)};
}

void Peer::on_end_of_rib(PeerContext& context, AfiSafi kind) {
  if (kind == AfiSafi::rt_constraint) return end_memberships(context.rib);
  on_helper_event(context, helper_.on_end_of_rib(routes(context.rib), kind));
}

void Peer::on_helper_event(PeerContext& context, bgp::RestartHelper::Event event) {
  if (event != bgp::RestartHelper::Event::whole_table) return;
  context.restart.on_table(address());
  // One client that is slow or away must not keep a lost peer's dead routes at all the others.
  if (!is_client()) context.deliveries[address()] = {Ipv4Address{}, context.now + kShortOffer};
  is_apart_ = false;
}

// A client is sent only what it names, whatever else it may ask for.
void Peer::add_membership(const PeerContext& context, const Membership& membership) {
  const bool has_room =
      memberships_.size() < most_memberships(context.config.site) || memberships_.contains(membership);
  const Membership& kept = has_room ? membership : kAllOthers;
  if (is_client() && wanted_by(kept) == kEveryTarget) return;
  if (!memberships_.contains(kept)) context.rib.add_interest(address(), wanted_by(kept));
  memberships_[kept] = false;
}

void Peer::remove_membership(Rib& rib, const Membership& membership) {
  if (memberships_.erase(membership)) rib.remove_interest(address(), wanted_by(membership));
}

void Peer::mark_memberships_stale() { memberships_.fill(true); }

// Removes a slice of those that are from an earlier session, and leaves the rest to read().
void Peer::end_memberships(Rib& rib) {
  constexpr size_t kRemovedAtOnce = 256;
  std::vector<Membership> stale;
  for (auto next = memberships_.begin(); next != memberships_.end() && stale.size() < kRemovedAtOnce;
       ++next) {
    if ((*next).second) stale.push_back((*next).first);
  }
  for (const Membership& membership : stale) remove_membership(rib, membership);
  rib.charge(kMembershipCost * stale.size());
  memberships_by_ = stale.size() == kRemovedAtOnce ? kOverdue : kNever;
}

}  // namespace perch::border
