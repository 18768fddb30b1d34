#include "lab/speakers/backbone_reflector.h"

#include "lab/check/asbr_import.h"
#include "lab/speakers/customer.h"

namespace perch::lab {
namespace {

constexpr size_t kBytesPerTurn = 16 << 10;

}  // namespace

BackboneReflector::BackboneReflector(ShardContext& context, const std::vector<Customer*>& customers,
                                     uint32_t site, uint32_t shard, uint32_t border)
    : context_(context),
      customers_(customers),
      site_(site),
      border_(border),
      number_(border % kBorders),
      address_(backbone_reflector_address(site, shard, number_)),
      random_{mix(context.plan.scenario().seed + address_.value) + border / kBorders},
      link_(*context.switches[SwitchId{site, switch_of(number_)}.index()],
            {{kCoreVni}, backbone_reflector_mac(shard, number_)}),
      session_(*this, link_, {Safi::vpn, tcp::mss_for(Family::ipv4, kCoreMtu)}, random_, context.update),
      bfd_(context, *this, session_, link_) {
  if (context.plan.has_asbrs())
    second_ = std::make_unique<SecondSession>(context, *this, site, border ^ 1, number_);
}

void BackboneReflector::add(const CustomerPlan& customer, Peer& peer) {
  by_distinguisher_[distinguisher(distinguisher_number(customer))] = &peer;
  by_target_[route_target(target_number(customer))] = &peer;
  feeds_[route_target(target_number(customer))] = &peer;
  feeds_.emplace(route_target(backbone_target_number(customer)), &peer);
  if (second_) second_->add(peer);
}

// Each is polled afterwards, so that its customer hears of the change.
void BackboneReflector::for_each_peer(const auto& action) {
  for (const auto& [target, peer] : by_target_) {
    action(*peer);
    context_.schedule.wake(*peer);
  }
}

// What befalls the session is counted once, for this customer. It is of another pair if the shard has none of
// ours.
Customer& BackboneReflector::spokesman() const {
  if (by_target_.empty()) {
    return **std::ranges::find_if(
        customers_, [&](const Customer* each) { return each != nullptr && each->plan().name.site == site_; });
  }
  const auto present =
      std::ranges::find_if(by_target_, [](const auto& entry) { return entry.second->customer().present(); });
  return (present == by_target_.end() ? by_target_.begin() : present)->second->customer();
}

void BackboneReflector::on_packet(Time now, const wire::IpPacket& packet) {
  if (packet.protocol == wire::Protocol::udp) return bfd_.on_packet(now, packet);
  if (const auto evidence = session_.on_segment(now, packet)) {
    context_.recorder.incident(Incident::Kind::stale_accepted, spokesman().plan().index, now, [&] {
      return fmt::format("{}, from its border: {}", peer_name(number_), *evidence);
    });
  }
  context_.schedule.wake(*this);
}

void BackboneReflector::wait_for_turn(Peer& peer) {
  if (!waiting_.insert(&peer).second) return;
  turns_.push_back(&peer);
  context_.schedule.wake(*this);
}

void BackboneReflector::set_running(Time now, Running running) {
  session_.set_running(now, running);
  bfd_.on_running_changed();
  if (second_) second_->set_running(now, running);
  context_.schedule.wake(*this);
}

size_t BackboneReflector::poll(Time now) {
  size_t bytes = session_.poll(now);
  follow_acknowledgements(now);
  if (session_.running() == Running::yes) bytes += write(now);
  session_.flush(now);
  return bytes;
}

// A peer looks at the border's window until its changes have been read, as it would on a session of its own.
void BackboneReflector::follow_acknowledgements(Time now) {
  for (; !unacknowledged_.empty() && unacknowledged_.front().first <= session_.acknowledged();
       unacknowledged_.pop_front()) {
    context_.schedule.wake(*unacknowledged_.front().second);
    unread_.push_back(unacknowledged_.front());
  }
  if (unread_.empty() || now < looked_at_ + UnreadChanges::kPutOffGap) return;
  looked_at_ = now;
  const uint64_t read = session_.acknowledged() - session_.tcp().unread_by_peer();
  for (const auto& [end, peer] : unread_) context_.schedule.wake(*peer);
  while (!unread_.empty() && unread_.front().first <= read) unread_.pop_front();
}

size_t BackboneReflector::write(Time now) {
  size_t bytes = 0;
  while (!turns_.empty() && session_.tcp().writable() != 0 && bytes < kBytesPerTurn) {
    Peer& peer = *turns_.front();
    turns_.pop_front();
    waiting_.erase(&peer);
    bytes += peer.write(now);
    unacknowledged_.emplace_back(session_.written(), &peer);
    context_.schedule.wake(peer);  // an empty table has nothing to be acknowledged
    if (!peer.feed().empty()) wait_for_turn(peer);
  }
  const auto is_sending_table = [](Peer* peer) { return peer->feed().sending_table(); };
  if (owes_end_of_rib_ && has_all_memberships_ && std::ranges::none_of(turns_, is_sending_table)) {
    owes_end_of_rib_ = false;
    Buffer messages;
    for (const Family family : kFamilies) encode_withdrawal(messages, Safi::vpn, family, {});
    session_.write(messages);
  }
  return bytes;
}

Time BackboneReflector::next_deadline() const {
  const bool can_write =
      session_.running() == Running::yes && !turns_.empty() && session_.tcp().writable() != 0;
  return can_write ? Time{} : session_.next_deadline();
}

// ---- The session

Open BackboneReflector::offer() const {
  Open ours = (by_target_.empty() ? spokesman().peer(number_) : *by_target_.begin()->second).offer();
  ours.hold_time = std::chrono::seconds(context_.plan.scenario().hold_s);
  ours.router_id = address_;
  ours.families.fill(ours.families.front());
  ours.rt_constraint = !second_;
  if (second_) ours.asn = kCoreAs;
  return ours;
}

Result<> BackboneReflector::check(const Open& theirs) const {
  if (theirs.router_id != border_address(site_, border_))
    return fail("the router ID is {}", theirs.router_id);
  if (!theirs.rt_constraint && !second_) return fail("the OPEN does not offer RT constraint");
  return Ok{};
}

void BackboneReflector::on_up(Time now) {
  owes_end_of_rib_ = true;
  for_each_peer([&](Peer& peer) { peer.on_up(now); });
  if (second_) {
    has_all_memberships_ = true;
    return on_membership({0, UINT64_MAX, /*is_wanted=*/true});
  }
  Buffer messages;
  for (const auto& [target, peer] : by_target_) encode_membership(messages, address_, target);
  encode_end_of_memberships(messages);
  session_.write(messages);
}

// Calls action(peer, routes) for each run of routes that have one RD.
Result<> BackboneReflector::hand_out(std::span<const Destination> routes, const auto& action) {
  while (!routes.empty()) {
    const uint64_t rd = routes.front().distinguisher;
    const auto found = by_distinguisher_.find(rd);
    if (found == by_distinguisher_.end()) return fail("it was sent a route that it had not asked for");
    const auto end =
        std::ranges::find_if(routes, [&](const Destination& each) { return each.distinguisher != rd; });
    action(*found->second, std::span(routes.begin(), end));
    context_.schedule.wake(*found->second);
    routes = {end, routes.end()};
  }
  return Ok{};
}

Result<> BackboneReflector::on_update(Time now, Update& update) {
  for (const Membership& membership : update.memberships) on_membership(membership);
  if (second_) import_at_asbr(update.path, site_);
  has_all_memberships_ |= update.end_of_memberships;
  if (update.end_of_rib) for_each_peer([&](Peer& peer) { peer.on_end_of_rib(now, *update.end_of_rib); });
  Result<> withdrawn =
      hand_out(update.withdrawn, [&](Peer& peer, auto routes) { peer.on_routes(now, update, routes, {}); });
  if (!withdrawn) return withdrawn;
  return hand_out(update.announced_extended,
                  [&](Peer& peer, auto routes) { peer.on_routes(now, update, {}, routes); });
}

// A border that gives up a target discards its routes by itself, so they are not withdrawn.
void BackboneReflector::on_membership(const Membership& membership) {
  const auto end = feeds_.upper_bound(membership.last_target);
  for (auto entry = feeds_.lower_bound(membership.first_target); entry != end; ++entry) {
    if (!membership.is_wanted) {
      wanted_.erase(entry->first);
    } else if (wanted_.insert(entry->first).second) {
      start_feed(*entry->second);
    }
  }
}

void BackboneReflector::start_feed(Peer& peer) {
  peer.start_feed();
  wait_for_turn(peer);
}

void BackboneReflector::on_route_refresh() {
  for (const uint64_t target : wanted_) start_feed(*feeds_.at(target));
}

void BackboneReflector::on_silence_ended(Time since, Time now) {
  for_each_peer([&](Peer& peer) { peer.on_silence_ended(since, now); });
}

void BackboneReflector::on_hold_expired() { spokesman().on_hold_expired(); }

void BackboneReflector::on_caller_refused(Time now) {
  for_each_peer([&](Peer& peer) { peer.on_caller_refused(now); });
}

void BackboneReflector::on_down(Time now, Ending ending, std::string_view why) {
  wanted_.clear();
  turns_.clear();
  waiting_.clear();
  unacknowledged_.clear();
  unread_.clear();
  has_all_memberships_ = owes_end_of_rib_ = false;
  spokesman().count_reset(now, number_, fmt::format("toward its border, {}", why));
  for_each_peer([&](Peer& peer) { peer.on_down(now, ending, why); });
}

}  // namespace perch::lab
