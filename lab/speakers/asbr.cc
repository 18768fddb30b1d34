#include "lab/speakers/asbr.h"

#include "lab/speakers/backbone_reflector.h"
#include "lab/speakers/customer.h"

namespace perch::lab {
namespace {

constexpr size_t kBytesPerTurn = 16 << 10;

// A marker follows the config, and the first session judges those.
bool is_explained(const Routes& routes, const ShortPrefix& prefix) {
  const auto route = routes.table().find(prefix);
  return routes.arriving() || !route || routes.last_change(*route) != nullptr;
}

}  // namespace

void AsbrBfd::on_packet(Time now, const wire::IpPacket& packet) {
  const auto control = wire::parse_bfd(packet);
  if (!control || session_.running() != Running::yes) return;
  if (!bfd_)
    bfd_.emplace(packet.destination, packet.source, kAsbrsBfdInterval,
                 mix(now.time_since_epoch().count() + packet.source.v4().value));
  bfd_->on_packet(now, *control);
  context_.bfd_schedule.wake(*this);
}

void AsbrBfd::on_running_changed() {
  if (session_.running() == Running::killed) bfd_.reset();
  context_.bfd_schedule.wake(*this);
}

// It keeps the routes, as under the config that `perch reflector-config` prints: no packet crosses a border.
size_t AsbrBfd::poll(Time now) {
  if (!is_running() || !bfd_->poll(now, link_) || !session_.established()) return 0;
  session_.notify(now, kBfdDown, Ending::connection_lost,
                  bfd_->timed_out() ? "BFD heard nothing" : "BFD was told that the path is down");
  context_.schedule.wake(owner_);
  return 0;
}

Time AsbrBfd::next_deadline() const { return is_running() ? bfd_->next_deadline() : kNever; }

SecondSession::SecondSession(ShardContext& context, BackboneReflector& first, uint32_t site, uint32_t border,
                             PeerIndex asbr)
    : context_(context),
      first_(first),
      site_(site),
      border_(border),
      asbr_(asbr),
      random_{mix(context.plan.scenario().seed + first.address().value) + kMaxBorderPairs + border},
      link_(first.link()),
      session_(*this, link_, {Safi::vpn, tcp::mss_for(Family::ipv4, kCoreMtu)}, random_, context.update),
      bfd_(context, *this, session_, link_) {}

void SecondSession::add(Peer& peer) {
  Customer& customer = peer.customer();
  members_.emplace(distinguisher(distinguisher_number(customer.plan())),
                   Member{peer, Feed(context_.plan, customer.plan(), asbr_, customer.routes())});
}

void SecondSession::changed(const CustomerPlan& customer, RouteIndex route) {
  Member& member = members_.at(distinguisher(distinguisher_number(customer)));
  member.feed.changed(route);
  wait_for_turn(member);
}

void SecondSession::wait_for_turn(Member& member) {
  if (member.feed.empty() || std::exchange(member.is_waiting, true)) return;
  turns_.push_back(&member);
  context_.schedule.wake(*this);
}

void SecondSession::on_packet(Time now, const wire::IpPacket& packet) {
  if (packet.protocol == wire::Protocol::udp) return bfd_.on_packet(now, packet);
  if (const auto evidence = session_.on_segment(now, packet)) {
    context_.recorder.incident(Incident::Kind::stale_accepted, first_.spokesman().plan().index, now, [&] {
      return fmt::format("{}, from {}: {}", peer_name(asbr_), border_name(border_), *evidence);
    });
  }
  context_.schedule.wake(*this);
}

void SecondSession::set_running(Time now, Running running) {
  session_.set_running(now, running);
  bfd_.on_running_changed();
  context_.schedule.wake(*this);
}

size_t SecondSession::poll(Time now) {
  const size_t bytes = session_.poll(now) + write();
  session_.flush(now);
  set_delivered(table_end_ && session_.acknowledged() >= *table_end_);
  return bytes;
}

bool SecondSession::can_write() const {
  return session_.running() == Running::yes && session_.established() && (!turns_.empty() || !table_end_) &&
         session_.tcp().writable() != 0;
}

Time SecondSession::next_deadline() const { return can_write() ? Time{} : session_.next_deadline(); }

size_t SecondSession::write() {
  if (!can_write()) return 0;
  Buffer& out = context_.output;
  out.clear();
  const size_t room = std::min(session_.tcp().writable(), kBytesPerTurn);
  while (!turns_.empty() && out.size() < room) {
    Member& member = *turns_.front();
    turns_.pop_front();
    member.is_waiting = false;
    member.feed.write(out, room - out.size());
    wait_for_turn(member);
  }
  if (!table_end_ && std::ranges::none_of(turns_, [](Member* each) { return each->feed.sending_table(); })) {
    for (const Family family : kFamilies) encode_withdrawal(out, Safi::vpn, family, {});
    table_end_ = session_.written() + out.size();
  }
  session_.write(out);
  return out.size();
}

// Each customer is polled, so that it hears of the change.
void SecondSession::set_delivered(bool has_delivered) {
  if (std::exchange(has_delivered_table_, has_delivered) == has_delivered) return;
  for (auto& [rd, member] : members_) context_.schedule.wake(member.peer);
}

Open SecondSession::offer() const { return first_.offer(); }

Result<> SecondSession::check(const Open& theirs) const {
  if (theirs.router_id != border_address(site_, border_))
    return fail("the router ID is {}", theirs.router_id);
  return Ok{};
}

void SecondSession::on_up(Time /*now*/) { on_route_refresh(); }

void SecondSession::on_route_refresh() {
  for (auto& [rd, member] : members_) {
    member.feed.start();
    wait_for_turn(member);
  }
}

Result<> SecondSession::on_update(Time now, Update& update) {
  for (const auto* routes : {&update.withdrawn, &update.announced_extended}) {
    for (const Destination& route : *routes) {
      const auto found = members_.find(route.distinguisher);
      if (found == members_.end()) return fail("it was sent a route with none of its targets");
      Customer& customer = found->second.peer.customer();
      if (!context_.recorder.started() || !customer.present() ||
          is_explained(customer.routes(), route.prefix))
        continue;
      context_.recorder.unexplained_updates(customer.plan().index, asbr_, now, 1,
                                            routes == &update.withdrawn);
      context_.recorder.incident(Incident::Kind::unexplained_update, customer.plan().index, now, [&] {
        return fmt::format("{} was told of {} by {}", peer_name(asbr_), route.prefix.widen(),
                           border_name(border_));
      });
    }
  }
  return Ok{};
}

void SecondSession::on_hold_expired() { first_.spokesman().on_hold_expired(); }

void SecondSession::on_down(Time now, Ending /*ending*/, std::string_view why) {
  turns_.clear();
  table_end_.reset();
  for (auto& [rd, member] : members_) {
    member.feed.stop();
    member.is_waiting = false;
  }
  first_.spokesman().count_reset(
      now, kBetweenNumbers + asbr_,
      fmt::format("{} toward {}, {}", peer_name(asbr_), border_name(border_), why));
}

}  // namespace perch::lab
