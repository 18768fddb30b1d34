// From a peer's UPDATEs to the table.

#include "bgp/membership.h"
#include "bgp/monitor.h"
#include "bgp/reflector_notes.h"
#include "bgp/sandbox_mark.h"
#include "bgp/tenant_mark.h"
#include "config/remote_pes.h"

namespace perch::bgp {
namespace {

constexpr Duration kPauseInATable = 1s;

// A message costs about as much as this many prefixes, for its attributes.
constexpr size_t kMessageCost = 3;
constexpr size_t kBytesForAPrefix = 64;  // to parse this much costs as much as one prefix

size_t unread_bytes(const Session& session) {
  const Channel* channel = session.established();
  return channel != nullptr ? channel->tcp().readable().size() : 0;
}

// RFC 4486, 4.
Notification prefix_limit(AfiSafiSet families, uint32_t limit) {
  const AfiSafi kind = families.has(AfiSafi::ipv4) ? AfiSafi::ipv4 : AfiSafi::ipv6;
  Notification notification{ErrorCode::prefix_limit};
  Appender data(notification.data);
  data.u16(afi_number(kind));
  data.u8(safi_number(kind));
  data.u32(limit);
  return notification;
}

// It is kept with the next hop, so that equal routes of different sandboxes still share their attributes.
bool take_sandbox_mark(Update& update) {
  auto& communities = update.attributes.extended_communities;
  for (const Announcement& routes : update.announced) {
    if (routes.nlri.empty() || routes.next_hop.family != Family::ipv4) continue;
    const auto mark = std::ranges::find(communities, sandbox_mark(routes.next_hop.v4()));
    if (mark == communities.end()) continue;
    communities.erase(mark);
    return true;
  }
  return false;
}

bool is_from_internet(const config::Router& router, const routing::Attributes& attributes) {
  const auto target = config::internet_import_target(router);
  return target && router.customer.internet != config::Internet::gateway &&
         (attributes.has(*target) || attributes.has(router.site.borders->internet_targets->defaults));
}

routing::Unusable why_unusable(const Update& update, const VpnTag& tag, bool has_valid_next_hop) {
  using routing::Unusable;
  if (!has_valid_next_hop) return Unusable::invalid_next_hop;
  // Before the label, as other tunnels put other things in its place.
  if (update.tunnels == NamedTunnels::only_unsupported) return Unusable::unsupported_tunnel;
  if (tag.has_label_stack) return Unusable::label_stack;
  return raw(tag.label) < config::kMinLabel ? Unusable::reserved_label : Unusable::no;
}

// The copies of a reflector that the config has removed do not count.
bool is_over_its_limit(const PeerContext& context, Ipv4Address address) {
  if (context.table.is_taking_away()) return false;
  const routing::RemotePes& pes = context.table.remote_pes();
  const auto pe = pes.find(address);
  return pe != pes.end() && pe->second.paths > context.budget.paths_of_a_pe;
}

// For an excess that no UPDATE of this slice has made.
std::optional<Ipv4Address> largest_of(const routing::RemotePes& pes) {
  const auto largest = std::ranges::max_element(pes, {}, [](const auto& each) { return each.second.paths; });
  return largest != pes.end() ? std::optional(largest->first) : std::nullopt;
}

}  // namespace

Peer::Effort Peer::read(PeerContext& context, size_t budget) {
  const Cost until = context.table.spent() + kPhaseCost;
  Listener listener(*this, context, until);
  const SessionContext lent = listener.lend();
  Effort effort;
  Usage usage = context.usage();
  const size_t unread_before = unread_bytes(session_);
  const bool was_sending = context.now - helper_.last_update < kPauseInATable;
  const std::vector<Ipv4Address> doubted_before = doubted_pes();
  for (size_t messages = 1; effort.cost < budget; ++messages) {
    if (context.table.spent() >= until || context.table.is_congested() || context.has_shed) break;
    // Routes that are on their way out may be all that is over the limit.
    const bool settling = context.table.has_work();
    if (usage.is_over_by_queues() || (settling && usage.is_over())) break;
    if (settling && awaits_flush(context.table)) break;
    if (settling && !is_reflector() && context.table.awaits_revision(id_)) break;
    context.last_pe.reset();
    if (!session_.read(lent)) break;
    const size_t parsed = (unread_before - unread_bytes(session_)) / kBytesForAPrefix;
    effort = {std::max(listener.prefixes_read() + messages * kMessageCost, parsed), listener.prefixes_read()};
    enforce_max_prefix(context);
    if (session_.established() == nullptr) break;
    if (const auto pe = context.last_pe; pe && is_over_its_limit(context, *pe)) {
      answer_for_excess(context);
      break;
    }
    const Usage before = std::exchange(usage, context.usage());
    if (!usage.has_overstepped_since(before)) continue;
    // Memory is measured between slices, and can have jumped past the limit by another peer's doing.
    const uint64_t excess = before.excess_memory_bytes();
    if (excess != 0 && !(was_sending && context.table.memory_bytes(id_) >= excess)) {
      context.has_unowned_excess = true;
      break;
    }
    if (settling && !context.last_pe) {
      overstepped_ = true;  // Speaker::enforce_limits() will judge
    } else {
      answer_for_excess(context);
    }
  }
  if (doubted_pes() != doubted_before) context.table.set_import_rules(id_, import_rules(context));
  return effort;
}

void Peer::answer_for_excess(PeerContext& context) {
  const bool may_shed = is_reflector() && config::has_partners(config_.router().customer.vpn) &&
                        !context.usage().is_over_by_host();
  const auto pe = !may_shed         ? std::nullopt
                  : context.last_pe ? context.last_pe
                                    : largest_of(context.table.remote_pes());
  if (!pe || !context.shed_pes.add(context.now, *pe)) return stop_for_limit(context);
  context.has_shed = true;
}

void Peer::stop_for_limit(PeerContext& context) {
  is_closed_by_host_ = context.usage().is_over_by_host();
  stop(context, {ErrorCode::out_of_resources}, context.now + kRetryAfterLimit);
}

std::optional<Notification> Peer::Listener::on_update(Channel& channel, Bytes body) {
  if (!update_) update_.emplace();
  const Dialect dialect{channel.families(), channel.received().four_byte_as, peer_.is_reflector()};
  if (auto error = decode_update(body, dialect, *update_)) return error;
  if (peer_.config_.is_border() && update_->prefixes() == 0) peer_.read_notices(context_, body);
  UpdateSlice slice(context_.table, channel.prefixes_read(), until_);
  peer_.import(context_, channel, *update_, slice);
  prefixes_read_ += slice.taken();
  channel.set_prefixes_read(slice.is_cut_short() ? channel.prefixes_read() + slice.taken() : 0);
  return std::nullopt;
}

// The border noticed its peer's silence a hold time late at most.
void Peer::read_notices(PeerContext& context, Bytes body) {
  const Time now = context.now;
  Backbone& notes = edit_backbone();
  const MembershipChanges changes = read_memberships(attributes_of(body)).value_or(MembershipChanges{});
  if (std::ranges::count(changes.withdrawn, kRelaysStaleRoutes, &Membership::target) != 0) {
    context.table.note_lost_peer_of(id_);
    notes.relayed_until = kNever;
    notes.relayed_pes = {};
    if (aged_pes_) aged_pes_->forget_named();
  }
  for (const Membership& membership : changes.withdrawn) {
    if (membership.target == notice(Notice::lost_asbr, subject_of(membership)))
      std::erase(notes.lost_asbrs, subject_of(membership));
  }
  for (const Membership& membership : changes.announced) {
    const Ipv4Address pe = subject_of(membership);
    if (membership.target == notice(Notice::lost_asbr, pe)) {
      if (!has_lost_asbr(pe)) notes.lost_asbrs.push_back(pe);
    } else if (membership.target == kRelaysStaleRoutes) {
      context.table.note_lost_peer_of(id_);
      notes.relayed_until = std::min(notes.relayed_until, now - kBordersLongestHold);
      notes.relayed_pes.clear();
      if (aged_pes_) aged_pes_->forget_named();
    } else if (membership.target == notice(Notice::dead_routes, pe)) {
      context.dead_routes_since = std::min(context.dead_routes_since, now - pe.value * 1ms);
      context.has_missed_dead_routes |= awaits_end_of_rib();
    } else if (membership.target == notice(Notice::quiet_client, pe)) {
      // A border that has restarted does not know all the PEs whose stale routes we have.
      if (helper_.has_stale_routes()) continue;
      if (!vouching_) vouching_ = std::make_unique<Vouching>();
      context.has_vouched |= vouching_->add(now, pe);
    } else if (membership.target == notice(Notice::passed_on, {})) {
      if (has_asked_to_pass_on_) notes.passed_on_at = std::min(notes.passed_on_at, now);
    } else if (const auto aged = AgedPe::from(membership)) {
      if (!aged_pes_) aged_pes_ = std::make_unique<AgedPes>();
      aged_pes_->name(pe, now + aged->time_left, aged->is_doubted);
    } else if (membership.target == notice(Notice::stale_pe, pe) &&
               !std::ranges::binary_search(notes.relayed_pes, pe)) {
      notes.relayed_pes.insert(std::ranges::lower_bound(notes.relayed_pes, pe), pe);
    }
  }
}

std::vector<Ipv4Address> Peer::doubted_pes() const {
  return aged_pes_ ? aged_pes_->doubted() : std::vector<Ipv4Address>();
}

void Peer::import(PeerContext& context, const Channel& channel, Update& update, UpdateSlice& slice) {
  const bool is_new = channel.prefixes_read() == 0;
  if (is_new) ++counters_.updates_received;
  helper_.last_update = context.now;
  if (is_new && update.damage == Damage::attribute_discarded) ++counters_.attributes_discarded;
  if (update.damage != Damage::none) counters_.last_damaged = update.damaged;
  if (update.end_of_rib)
    return on_helper_event(context, helper_.on_end_of_rib(routes(context), *update.end_of_rib));

  auto& communities = update.attributes.extended_communities;
  routing::Via marks;
  if (is_reflector()) {
    marks.next_hop.is_internet = is_from_internet(config_.router(), update.attributes);
    restore_marks(update.attributes);
    marks.is_sandbox = take_sandbox_mark(update);
    marks.tenant_mark = routing::Shared(take_tenant_mark(update.attributes));
  }
  // Only the operator's config may say which VPN a route belongs to.
  if (!is_reflector())
    communities.erase(std::remove_if(communities.begin(), communities.end(), is_route_target),
                      communities.end());
  // The backbone's tunnels are not the customer's concern. An unusable route keeps them for the operator.
  if (update.tunnels == NamedTunnels::mpls_in_udp)
    communities.erase(std::remove_if(communities.begin(), communities.end(), is_encapsulation),
                      communities.end());
  for (const NlriList& nlri : update.withdrawn) withdraw(context, nlri, slice);
  for (const Announcement& routes : update.announced) {
    if (!routes.nlri.empty()) announce(context, channel, update, routes, marks, slice);
  }
}

void Peer::announce(PeerContext& context, const Channel& channel, const Update& update,
                    const Announcement& routes, const routing::Via& marks, UpdateSlice& slice) {
  // Our own route, reflected back (RFC 4456, 8).
  if (update.originator_id == session_.settings().router_id) return withdraw(context, routes.nlri, slice);
  const auto next_hop = usable_next_hop(routes);
  const bool is_off_circuit = !next_hop && !is_reflector();
  refused_next_hop_ |= is_off_circuit;
  if (is_off_circuit || update.damage == Damage::treat_as_withdraw) {
    if (channel.prefixes_read() == 0) ++counters_.treated_as_withdrawn;
    if (update.damage != Damage::treat_as_withdraw) counters_.last_damaged = AttributeType::next_hop;
    return withdraw(context, routes.nlri, slice);
  }

  using Kind = routing::NextHop::Kind;
  routing::Via via{.next_hop = is_reflector()
                                   ? routing::NextHop{Kind::backbone, next_hop.value_or(routes.next_hop)}
                                   : routing::NextHop{Kind::neighbour, *next_hop, circuit_},
                   .router_id = update.originator_id.value_or(channel.received().router_id),
                   .cluster_list_length = update.cluster_list_length,
                   .is_sandbox = marks.is_sandbox,
                   .tenant_mark = marks.tenant_mark};
  via.next_hop.is_internet = marks.next_hop.is_internet;
  if (session_.settings().multihop != 0) via.indirect = next_hop;
  routes.nlri.for_each_run([&](VpnTag tag, std::span<const Prefix> prefixes) {
    via.rd = tag.rd;
    via.next_hop.label = tag.label;
    const bool is_kept = !context.table.discards(id_, via, update.attributes);
    if (is_kept && next_hop && context.budget.backbone_routes == BackboneRoutes::by_pe && is_reflector())
      context.last_pe = next_hop->v4();
    if (is_reflector()) via.unusable = why_unusable(update, tag, next_hop.has_value());
    prefixes = slice.take(prefixes, [&](std::span<const Prefix> rest, Cost allowance) {
      routing::Table& table = context.table;
      if (!config_.limits_prefixes()) return table.announce(id_, via, update.attributes, rest, allowance);
      // What enters the table is advertised, so the slice ends with the prefix that breaks the limit.
      const Cost until = table.spent() + allowance;
      const size_t limit = config_.prefix_limit();
      size_t taken = 0;
      do {
        const size_t room = limit - std::min<size_t>(limit, received_routes(table));
        const auto part = rest.subspan(taken, std::min(room + 1, rest.size() - taken));
        taken += table.announce(id_, via, update.attributes, part, until - table.spent());
      } while (taken < rest.size() && table.spent() < until && received_routes(table) <= limit);
      return taken;
    });
    if (backbone_) backbone_->refused.remove(via.rd, prefixes);
    if (!is_kept) note_discarded(via, update.attributes, prefixes);
    if (context.monitor != nullptr)
      context.monitor->on_routes(*this, via, is_kept ? &update.attributes : nullptr, prefixes);
  });
}

void Peer::note_discarded(const routing::Via& via, const routing::Attributes& attributes,
                          std::span<const Prefix> prefixes) {
  const config::Customer& customer = config_.router().customer;
  const std::string& tenant = via.tenant_mark->tenant;
  // Another vendor's PE names no tenant, so only its targets can show that it is a stranger.
  const auto is_carried = [&](auto each) { return attributes.has(each); };
  if (tenant.empty() && via.rd == configured_rd() &&
      std::ranges::none_of(customer.vpn.import_targets, is_carried) &&
      std::ranges::none_of(customer.vpn.export_targets, is_carried))
    leave_configured_rd();
  if (tenant.empty() || tenant == customer.tenant_or_name()) return;
  if (via.rd == configured_rd()) leave_configured_rd();
  const auto& targets = customer.vpn.import_targets;
  const auto target = std::ranges::find_if(targets, is_carried);
  if (target == targets.end()) return;
  edit_backbone().refused.add(
      {.rd = via.rd, .next_hop = via.next_hop.address, .tenant = tenant, .target = *target}, prefixes);
}

void Peer::withdraw(PeerContext& context, const NlriList& nlri, UpdateSlice& slice) {
  nlri.for_each_run([&](VpnTag tag, std::span<const Prefix> prefixes) {
    prefixes = slice.take(prefixes, [&](std::span<const Prefix> rest, Cost allowance) {
      return context.table.withdraw(id_, tag.rd, rest, allowance);
    });
    if (backbone_) backbone_->refused.remove(tag.rd, prefixes);
    if (context.monitor != nullptr) context.monitor->on_routes(*this, {.rd = tag.rd}, nullptr, prefixes);
  });
}

std::optional<IpAddress> Peer::usable_next_hop(const Announcement& routes) const {
  const auto usable = [&](const IpAddress& address) {
    return config_.reaches(address, session_.settings().multihop != 0) &&
           (is_reflector() || address.family == family_of(routes.nlri.kind()));
  };
  if (usable(routes.next_hop)) return routes.next_hop;
  return routes.link_local && usable(*routes.link_local) ? routes.link_local : std::nullopt;
}

// The circuit's addresses have changed. Routes with an unusable next hop are not kept, so only the peer can
// bring back those that are usable now, be it by their link-local next hop. One that cannot be asked is
// reset, but only if it is known to have such routes.
void Peer::renumber(PeerContext& context) {
  context.table.renumber(id_, config_.addresses());
  const Channel* channel = session_.established();
  if (channel != nullptr && (channel->received().route_refresh || refused_next_hop_)) {
    ask_for_routes_again(context);
  } else if (context.monitor != nullptr) {
    context.monitor->start_afresh(*this);  // no UPDATE will tell the collector which routes have gone
  }
}

void Peer::on_helper_event(PeerContext& context, RestartHelper::Event event) {
  has_sent_table_ |= event == RestartHelper::Event::whole_table;
  context.eventful |= event != RestartHelper::Event::none;
}

// Stale routes count, but a router that has restarted may have changed its prefixes in good faith. So they go
// before the session does.
void Peer::enforce_max_prefix(PeerContext& context) {
  const routing::Table& table = context.table;
  // The walk may have loops to discard, so filtered routes are counted once it has ended.
  const auto is_within_limit = [&] {
    const uint32_t accepted =
        table.counts(id_, Family::ipv4).accepted + table.counts(id_, Family::ipv6).accepted;
    return (table.is_taking_away() ? accepted : received_routes(table)) <= config_.prefix_limit();
  };
  if (!config_.limits_prefixes() || is_within_limit()) return;
  helper_.stale.flush_stale(routes(context));
  context.eventful = true;
  if (is_within_limit()) return;
  const uint32_t retry_s = config_.neighbour().max_prefix->retry_s;
  stop(context, prefix_limit(session_.settings().families, config_.prefix_limit()),
       retry_s == 0 ? kNever : context.now + std::chrono::seconds(retry_s));
}

// Flushed routes are still advertised until the table has got round to them.
bool Peer::awaits_flush(const routing::Table& table) const {
  if (!config_.limits_prefixes()) return false;
  const uint32_t flushed = table.flushed_routes(id_);
  return flushed != 0 && received_routes(table) + flushed >= config_.prefix_limit();
}

uint32_t Peer::received_routes(const routing::Table& table) const {
  return table.counts(id_, Family::ipv4).received + table.counts(id_, Family::ipv6).received;
}

uint32_t Peer::fresh_routes(const routing::Table& table) const {
  return received_routes(table) - table.counts(id_, Family::ipv4).stale -
         table.counts(id_, Family::ipv6).stale;
}

}  // namespace perch::bgp
