// From the table to a peer. Routes are taken from the table only as the peer's window opens, so a slow reader
// costs a place in the table's log and no buffer.

#include "base/retention.h"
#include "bgp/membership.h"
#include "bgp/monitor.h"
#include "bgp/peer.h"
#include "bgp/render.h"
#include "bgp/update_writer.h"
#include "config/numbering.h"

namespace perch::bgp {
namespace {

// Without the ASBRs from which the customer imports nothing.
std::vector<routing::AsbrImports> imports_from_asbrs(const config::Router& router) {
  std::vector<routing::AsbrImports> imports = asbr_imports(router);
  std::erase_if(imports, [](const routing::AsbrImports& each) { return each.targets.empty(); });
  return imports;
}

// Of asking the table at all, in prefixes.
constexpr size_t kPullCost = 8;
constexpr size_t kBytesForAPrefix = 128;  // to send this much costs as much as one prefix

// The same for a copy of another peer's UPDATEs, and the most for all copies of one pull.
constexpr size_t kCopyCost = 4;
constexpr size_t kCopiedBytesForAPrefix = 512;
constexpr size_t kMostForCopies = 1024;

constexpr size_t kUsualBytesOfAPrefix = 16;  // with its share of an UPDATE

bool contains(std::span<const config::ExtendedCommunity> targets, config::ExtendedCommunity target) {
  return std::ranges::find(targets, target) != targets.end();
}

bool contains_all(std::span<const config::ExtendedCommunity> targets,
                  std::span<const config::ExtendedCommunity> others) {
  return std::ranges::all_of(others, [&](auto target) { return contains(targets, target); });
}

}  // namespace

// A peer that cannot have kept our routes has nothing to gain from waiting, and one that may hold those
// from before an earlier fault has no time for it.
void Peer::start_export_if_allowed(PeerContext& context) {
  const Channel* channel = session_.established();
  if (exporting_ || channel == nullptr) return;
  if (context.recovery.deferring() && channel->graceful() && earlier_fault_ == kNever) return;
  context.table.set_export_view(id_, config_.export_view(context.table, *channel));
  exporting_ = true;
  if (backbone_) backbone_->public_routes = {};
}

bool Peer::can_send_updates(const routing::Table& table) const {
  return exporting_ && (table.has_updates(id_) || refreshes_.ipv4 || refreshes_.ipv6) &&
         session_.established()->tcp().writable() != 0;
}

// A refresh waits for the sweep or feed that is under way, or a peer that asks often would never see one end.
void Peer::start_refreshes(routing::Table& table) {
  if (table.is_sweeping(id_)) return;
  for (const Family family : kFamilies) {
    if (std::exchange(refreshes_[family], false)) table.refresh(id_, family);
  }
}

config::RouteDistinguisher Peer::configured_rd() const {
  return config_.router().customer.identity.rd.value_or(config::RouteDistinguisher{});
}

config::RouteDistinguisher Peer::advertised_rd() const {
  if (rd_choice_ == RdChoice::configured) return configured_rd();
  return config::rd_by_address(session_.settings().router_id, 0);
}

// A stranger has been given our RD. The reflector passes on one route for each RD and prefix, so wherever the
// two customers have the same prefix, one of them loses it. Our routes are sent again under an RD that nobody
// else has, and each is then withdrawn under the old one. See journal/colliding-rds.md.
void Peer::leave_configured_rd() {
  if (rd_choice_ != RdChoice::configured) return;
  rd_choice_ = RdChoice::by_address;
  if (!exporting_ || advertised_rd() == configured_rd()) return;
  rd_choice_ = RdChoice::changing;
  refreshes_ = {true, true};
}

// An Internet gateway has no VPN of its own.
bool Peer::is_sent_only_public_routes() const {
  return is_reflector() && config_.router().customer.internet == config::Internet::gateway;
}

// If it keeps up with reading, its send buffer may be filled twice over, as by a pull. So it stays with the
// others though its ACKs come later.
bool Peer::take_copy(Time now, MutableBytes messages, const NextHopPlaces& places) {
  if (is_reflector() || !exporting_ || refreshes_.ipv4 || refreshes_.ipv6) return false;
  const tcp::Connection& tcp = session_.established()->tcp();
  const size_t send_buffer = size_t{session_.settings().buffer_kb} << 9;
  const size_t room = tcp.unread_by_peer() < send_buffer / 2 ? 2 * send_buffer : send_buffer;
  if (!tcp.connected() || tcp.unacknowledged() + messages.size() > room) return false;
  routing::ByFamily<IpAddress> next_hops;
  for (const Family family : kFamilies) {
    if (!places.has(family)) continue;
    const std::optional<IpAddress> next_hop = config_.own_next_hop(family);
    if (!next_hop) return false;
    next_hops[family] = *next_hop;
  }
  for (const Family family : kFamilies) places.fill(messages, family, next_hops[family]);
  if (!messages.empty()) session_.established()->write(now, messages);
  return true;
}

Peer::Effort Peer::send_updates(PeerContext& context, size_t limit, const PublicRoutes& sibling,
                                std::span<Peer* const> by_id) {
  start_refreshes(context.table);
  const VpnTag tag{advertised_rd(), config_.router().customer.identity.label.value_or(config::Label{})};
  const routing::ByFamily<IpAddress> next_hops{config_.own_next_hop(Family::ipv4).value_or(IpAddress{}),
                                               config_.own_next_hop(Family::ipv6).value_or(IpAddress{})};
  // Half a send buffer at least, so that UPDATEs are well packed though the window opens a little at a time.
  routing::PullLimit pull_limit(limit);
  pull_limit.bytes =
      std::max(session_.established()->tcp().writable(), size_t{session_.settings().buffer_kb} << 8);
  pull_limit.cost = kPhaseCost;
  Buffer messages;
  messages.reserve(limit * kUsualBytesOfAPrefix);
  size_t prefixes = 0;
  NextHopPlaces places;
  const auto write_batch = [&](const routing::Batch& batch) {
    UpdateWriter writer(messages, is_reflector() ? vpn(batch.family) : unicast(batch.family),
                        next_hops[batch.family], tag, &places);
    if (config_.is_border()) edit_backbone().public_routes.write(config_.router(), batch, sibling, messages);
    if (is_sent_only_public_routes()) {
      if (backbone().public_routes.has_left_its_vpn()) writer.withdraw(batch.prefixes);
    } else if (batch.attributes.empty()) {
      writer.withdraw(batch.prefixes);
    } else {
      writer.announce(batch.attributes, batch.prefixes);
    }
    if (rd_choice_ == RdChoice::changing)
      UpdateWriter(messages, vpn(batch.family), {}, {configured_rd()}).withdraw(batch.prefixes);
    prefixes += batch.count;
  };
  size_t copies_cost = 0;
  const auto share = [&](routing::PeerId other) {
    Peer* peer = raw(other) < by_id.size() ? by_id[raw(other)] : nullptr;
    if (peer == nullptr || copies_cost >= kMostForCopies || !peer->take_copy(context.now, messages, places))
      return false;
    copies_cost += kCopyCost + messages.size() / kCopiedBytesForAPrefix;
    return true;
  };
  // Without a next hop of its own, a family's UPDATEs have no place for another's.
  const bool may_share = !is_reflector() && (next_hops.ipv6.family == Family::ipv6 ||
                                             !session_.established()->families().has(AfiSafi::ipv6));
  context.table.pull(id_, pull_limit, render, write_batch,
                     may_share ? std::optional<routing::Sharer>(share) : std::nullopt);
  if (copies_cost != 0) {
    for (const Family family : kFamilies) places.fill(messages, family, next_hops[family]);
  }
  if (rd_choice_ == RdChoice::changing && !refreshes_.ipv4 && !refreshes_.ipv6 &&
      !context.table.has_updates(id_))
    rd_choice_ = RdChoice::by_address;
  if (backbone_ && !context.table.has_updates(id_)) backbone_->public_routes.on_refreshed();
  if (config_.is_border() && !context.table.is_sweeping(id_) &&
      backbone().public_routes.is_presence_outdated(config_.router())) {
    edit_backbone().public_routes.write_presence(
        config_.router(), config_.export_view(context.table, *session_.established()).rewrite, messages);
  }
  if (config_.is_border())
    edit_backbone().public_routes.write_claims(config_.router(), !context.table.is_sweeping(id_), messages);
  if (!messages.empty()) session_.established()->write(context.now, messages);
  // A walk that finds nothing to send has still been work.
  const size_t worth = std::max(prefixes, messages.size() / kBytesForAPrefix);
  return {kPullCost + copies_cost + std::max(worth, context.table.has_updates(id_) ? limit : 0), prefixes};
}

// That release let an export policy raise our low preferences, kept all loops, and marked fewer routes.
void Peer::reprocess_routes(PeerContext& context) {
  if (retired()) return;
  const bool has_mark = !is_reflector() && config_.loop_mark();
  context.table.set_import_rules(id_, import_rules(context));
  if (has_mark) context.table.renumber(id_, {});  // which runs its routes through rules that look the same
  if (!exporting_) return;
  context.table.set_export_view(id_, config_.export_view(context.table, *session_.established()));
  if (is_reflector() && !config_.router().customer.vpn.export_policy.empty()) refreshes_ = {true, true};
}

const PublicRoutes* Peer::public_routes() const {
  return exporting_ && config_.is_border() ? &backbone().public_routes : nullptr;
}

void Peer::review_blackholes(const PublicRoutes& sibling) {
  if (edit_backbone().public_routes.take_refresh_request(sibling)) refreshes_ = {true, true};
}

bool Peer::can_send_end_of_rib(const routing::Table& table, const Recovery& recovery) const {
  if (!owes_end_of_rib_ || !exporting_) return false;
  if (!recovery.active() || told_) return !table.is_sweeping(id_);
  // It removes whatever the peer still has from before the restart, so all that we know must go first.
  return recovery.whole_for(is_reflector()) && !table.has_work() && !table.has_updates(id_);
}

void Peer::send_end_of_rib(PeerContext& context) {
  Channel& channel = *session_.established();
  Buffer messages;
  encode_ends_of_rib(messages, channel.families());
  channel.write_end_of_rib(context.now, messages);
  owes_end_of_rib_ = false;
}

Time Peer::end_of_rib_deadline(const Recovery& recovery) const {
  if (!owes_end_of_rib_ || !exporting_) return kNever;
  return std::min({stale_there_until_, Recovery::end_of_rib_deadline(resumed_after_),
                   told_ ? kNever : recovery.forced_end_of_rib(earlier_fault_)});
}

// A peer that reads too slowly would keep a predecessor's routes for as long as the session lasts. A reset
// overtakes the queue and starts the peer's timers, and the next session begins with End-of-RIB.
Time Peer::delivery_deadline(const Recovery& recovery) const {
  if (told_ || !recovery.active()) return kNever;
  const Channel* channel = session_.established();
  if (channel == nullptr || !channel->graceful() || channel->sent().graceful_restart->forwarding.empty())
    return kNever;
  return recovery.forced_end_of_rib(earlier_fault_) + retention::kDeliveryTime;
}

void Peer::Listener::on_route_refresh(AfiSafi kind) {
  context_.eventful = true;
  if (kind == AfiSafi::rt_constraint) {
    // These are written at once, so a peer that asks and asks but never reads must not be obliged.
    if (peer_.session_.established()->tcp().writable() != 0) peer_.send_memberships(context_.now);
  } else if (peer_.exporting_) {
    peer_.refreshes_[family_of(kind)] = true;
    // A border that asks for our routes again has dropped some.
    peer_.has_asked_to_pass_on_ = false;
    if (peer_.backbone_) peer_.backbone_->passed_on_at = kNever;
  }
}

bool Peer::is_catching_up(const routing::Table& table, bool wait_for_slow_reader) {
  view_changed_ = view_changed_ && table.is_sweeping(id_);
  const bool is_owed = view_changed_ || (exporting_ && table.owes_revised_routes(id_));
  return is_owed && (wait_for_slow_reader || can_send_updates(table));
}

// Only End-of-RIB takes from a peer what the sandbox before the restart had sent it. One that stays away
// cannot be told, and is not waited for once the others are being sent their tables.
bool Peer::keeps_routes_of_predecessor(const Recovery& recovery) const {
  if (told_ || !recovery.active() || retired() || session_.settings().shutdown) return false;
  const Channel* channel = session_.established();
  return channel != nullptr ? channel->graceful() : recovery.deferring();
}

void Peer::update_export(PeerContext& context, const PeerConfig& before) {
  const Channel* channel = session_.established();
  if (channel == nullptr) return;
  if (is_reflector()) update_vpn_imports(context, before.router());
  if (!exporting_) return;
  context.table.set_export_view(id_, config_.export_view(context.table, *channel));
  const bool has_other_public_routes =
      is_reflector() && edit_backbone().public_routes.configure(before.router(), config_.router());
  for (const Family family : kFamilies) {
    if (has_other_public_routes) context.table.refresh(id_, family);
    const bool moved = config_.own_next_hop(family) != before.own_next_hop(family);
    if (moved && channel->families().has(unicast(family))) context.table.refresh(id_, family);
  }
  view_changed_ = context.table.is_sweeping(id_);
}

// A reflector may hold back its routes until this End-of-RIB, so it is never deferred (RFC 4684, 6).
void Peer::ask_to_pass_on(Time now) {
  if (!exporting_ || owes_end_of_rib_ || refreshes_.ipv4 || refreshes_.ipv6 ||
      std::exchange(has_asked_to_pass_on_, true))
    return;
  const SessionSettings& settings = session_.settings();
  Buffer message;
  encode_membership(message, settings.local_asn, notice(Notice::arriving, {}), settings.router_id);
  session_.established()->write(now, message);
}

void Peer::send_memberships(Time now) {
  update_memberships(now, {});
  Buffer message;
  encode_end_of_rib(message, AfiSafi::rt_constraint);
  session_.established()->write(now, message);
}

void Peer::update_memberships(Time now, std::span<const config::ExtendedCommunity> before) {
  Channel& channel = *session_.established();
  const SessionSettings& settings = session_.settings();
  const auto targets = imported_targets(config_.router());
  Buffer messages;
  if (channel.families().has(AfiSafi::rt_constraint)) {
    for (const auto target : targets) {
      if (!contains(before, target))
        encode_membership(messages, settings.local_asn, target, settings.router_id);
    }
    for (const auto target : before) {
      if (!contains(targets, target)) encode_membership_withdrawal(messages, settings.local_asn, target);
    }
  }
  if (!messages.empty()) channel.write(now, messages);
}

// Routes of a new target may have been sent already, and discarded (RFC 4364, 4.3.2). A new membership alone
// would not bring those back from a reflector that sends only what it has not sent before.
// Other partners or another tenant can likewise bring routes in, or take some away.
void Peer::update_vpn_imports(PeerContext& context, const config::Router& before) {
  const config::Router& after = config_.router();
  const auto old_targets = imported_targets(before);
  const auto targets = imported_targets(after);
  update_memberships(context.now, old_targets);
  const bool judges_otherwise =
      routing::Tenancy::of(after.customer) != routing::Tenancy::of(before.customer) ||
      config::internet_import_target(after) != config::internet_import_target(before) ||
      imports_from_asbrs(after) != imports_from_asbrs(before);
  const bool may_gain = judges_otherwise || !contains_all(old_targets, targets);
  const bool may_lose = judges_otherwise || !contains_all(targets, old_targets);
  if (may_gain || (may_lose && refused_route() != nullptr)) {
    edit_backbone().refused = {};  // those that are still refused will come again
    ask_for_routes_again(context);
  }
  if (may_lose && context.monitor != nullptr) context.monitor->start_afresh(*this);
}

void Peer::ask_for_routes_again(PeerContext& context) {
  Channel& channel = *session_.established();
  if (!channel.received().route_refresh) return stop(context, {ErrorCode::config_change}, context.now);
  Buffer messages;
  for (const Family family : kFamilies) {
    const AfiSafi kind = is_reflector() ? vpn(family) : unicast(family);
    if (channel.families().has(kind)) encode_route_refresh(messages, kind);
  }
  channel.write(context.now, messages);
}

}  // namespace perch::bgp
