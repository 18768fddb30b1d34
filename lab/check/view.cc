#include "lab/check/view.h"

#include "lab/check/asbr_import.h"
#include "lab/model/addresses.h"
#include "lab/model/heavy_routes.h"

namespace perch::lab {
namespace {

using Block = RouteBits::Block;

constexpr size_t kMaxStrays = 100'000;

void assign(uint64_t& bits, uint64_t mask, bool value) { bits = value ? bits | mask : bits & ~mask; }

bool has(const auto& range, uint32_t value) { return std::ranges::find(range, value) != range.end(); }

}  // namespace

std::string peer_name(PeerIndex peer) {
  return is_reflector(peer) ? fmt::format("reflector-{}", peer)
                            : fmt::format("router-{}", peer - kReflectors);
}

View::View(const CustomerPlan& customer, PeerIndex peer, Routes& routes, ConfigWatch& config,
           Recorder& recorder)
    : customer_(customer),
      routes_(routes),
      config_(config),
      recorder_(recorder),
      self_{customer.member(), peer},
      audience_(is_reflector(peer)                    ? Audience::reflector
                : traits_of(customer, peer).full_feed ? Audience::full_feed
                                                      : Audience::default_only),
      slow_(!is_reflector(peer) && traits_of(customer, peer).slow_reader),
      bits_(slots_of(Family::ipv6).end) {}

// --- What the peer should hold.

bool View::wants(const AttributeSet& set) const {
  const Table& table = routes_.table();
  if (!present_ || !table.import_policy().accepts(set.tag)) return false;
  if (audience_ == Audience::reflector) return routes_.is_own(set.origin);
  return set.origin != self_ && table.export_policy().accepts(set.tag);
}

Attributes View::expected(const AttributeSet& set, Variant variant, uint8_t prefix_length) const {
  if (audience_ == Audience::reflector) {
    Attributes attributes = routes_.table().imported(set, variant, prefix_length);
    if (customer_.behind_asbrs) attributes.local_pref = preference_at_asbr(attributes.local_pref.value());
    return attributes;
  }
  Attributes attributes = routes_.table().exported(set, variant, prefix_length);
  if (customer_.overrides_as()) std::ranges::replace(attributes.as_path, peer_as(self_.peer), kProviderAs);
  return attributes;
}

bool View::addressed_rightly(const Path& path, const Destination& destination) const {
  const bool is_reflected =
      customer_.behind_borders && !customer_.behind_asbrs && audience_ == Audience::reflector;
  const Reflection reflection =
      is_reflected ? Reflection{sandbox_address(customer_),
                                border_address(customer_.name.site, customer_.border(self_.peer))}
                   : Reflection{};
  if (path.foreign || !path.large_communities.empty() || path.reflection != reflection ||
      path.next_hop != address_of(customer_, self_.peer, End::sandbox, destination.prefix.family)) {
    return false;
  }
  return audience_ != Audience::reflector ||
         (destination.label == sandbox_label(customer_) &&
          destination.distinguisher == distinguisher(distinguisher_number(customer_)) &&
          path.targets.size() == 1 && path.targets.front() == route_target(target_number(customer_)));
}

void View::expect(bool present) {
  present_ = present;
  if (audience_ == Audience::default_only) {
    for (const Family family : kFamilies) {
      bits_.edit(raw(family), [&](Block& block, uint64_t mask) {
        assign(block.wanted, mask, present && carries(customer_, family));
        block.exact &= block.wanted;
      });
    }
    return;
  }
  bits_.edit({0, routes_.table().size()}, [&](Block& block, uint64_t mask, RouteIndex first) {
    block.wanted = 0;
    RouteBits::for_each(present ? mask : 0, first, [&](RouteIndex route) {
      const bool wanted = wants(routes_.table().set_of(route)) && !routes_.state_of(route).withdrawn;
      block.wanted |= uint64_t{wanted} << (route - first);
    });
    block.exact &= block.wanted;
  });
}

void View::on_route_changed(RouteIndex route, const AttributeSet& set) {
  if (audience_ == Audience::default_only || !wants(set)) return;
  bits_.edit(route, [&](Block& block, uint64_t mask) {
    const RouteState state = routes_.state_of(route);
    const auto kept = unwithdrawn_.extract(route);
    if (state.withdrawn && (block.exact & mask) != 0 && routes_.is_far(set.origin))
      unwithdrawn_[route] = state.variant;
    assign(block.wanted, mask, !state.withdrawn);
    assign(block.exact, mask, kept && state == RouteState{kept.mapped()} && (block.held & mask) != 0);
    if (!listening_ || (block.wrong() & ~block.owed & mask) == 0) return;
    block.owed |= mask;
    if (!slow_) routes_.await(route);
  });
}

// --- What it is sent.

std::optional<ConfigVersion> View::marker_in(const ShortPrefix& prefix) const {
  const auto version = static_cast<uint32_t>(prefix.bits >> 32) - kFirstMarker;
  const bool is_marker = prefix.length == 32 && prefix.family == Family::ipv4 && version < kMarkers;
  return is_marker && audience_ == Audience::reflector ? std::optional(version) : std::nullopt;
}

std::optional<RouteIndex> View::slot_of(const ShortPrefix& prefix) const {
  if (audience_ != Audience::default_only) return routes_.table().find(prefix);
  return prefix.length == 0 ? std::optional<RouteIndex>(raw(prefix.family)) : std::nullopt;
}

RouteRange View::slots_of(Family family) const {
  if (audience_ == Audience::default_only) return {raw(family), raw(family) + 1u};
  return routes_.table().routes_of(family);
}

void View::on_announced(Time now, const Path& path, std::span<const Destination> destinations) {
  // A router discards what has been through its own AS (RFC 4271, 9.1.2).
  if (audience_ != Audience::reflector && has(path.attributes.as_path, peer_as(self_.peer))) {
    return on_withdrawn(now, destinations);
  }
  judged_key_.reset();
  for (const Destination& destination : destinations) {
    if (!announce(now, path, destination)) unexplained(now, destination, &path);
  }
}

void View::on_withdrawn(Time now, std::span<const Destination> destinations) {
  for (const Destination& destination : destinations) {
    if (!withdraw(now, destination)) unexplained(now, destination, nullptr);
  }
}

bool View::announce(Time now, const Path& path, const Destination& destination) {
  const Attributes& attributes = path.attributes;
  if (const auto version = marker_in(destination.prefix)) {
    const bool exact = addressed_rightly(path, destination) && attributes.as_path.empty() &&
                       attributes.communities.size() == 1 &&
                       attributes.communities[0] == marker_community(*version);
    return config_.on_announced(now, self_.peer, *version, exact);
  }
  const auto slot = slot_of(destination.prefix);
  if (!slot) {
    if (strays_.size() < kMaxStrays) strays_.insert(destination.prefix);
    return expects_heavy_ && is_heavy(destination.prefix);
  }
  if (audience_ != Audience::default_only) return announce_route(now, *slot, path, destination);
  const bool from_us = attributes.as_path.size() == 1 && attributes.as_path[0] == kProviderAs;
  return store(now, *slot, true, from_us && addressed_rightly(path, destination));
}

bool View::announce_route(Time now, RouteIndex route, const Path& path, const Destination& destination) {
  const Table& table = routes_.table();
  const AttributeSet set = table.set_of(route);
  const Variant variant = Table::variant_in(path.attributes);
  const uint64_t key = table.attributes_key(set, variant, destination.prefix.length);
  if (std::exchange(judged_key_, key) != key) {
    judged_right_ = wants(set) && path.attributes == expected(set, variant, destination.prefix.length);
  }
  // It is a state that the route has had, if not the one that it has now.
  const bool genuine = judged_right_ && addressed_rightly(path, destination);
  const bool exact = genuine && variant == routes_.state_of(route).variant;
  const bool is_explained = store(now, route, true, exact) && genuine;
  if (exact && routes_.is_far(set.origin) && routes_.state_of(route).withdrawn) unwithdrawn_[route] = variant;
  return is_explained;
}

bool View::withdraw(Time now, const Destination& destination) {
  if (audience_ == Audience::reflector &&
      destination.distinguisher != distinguisher(distinguisher_number(customer_))) {
    return false;
  }
  if (const auto version = marker_in(destination.prefix)) return config_.on_withdrawn(self_.peer, *version);
  const auto slot = slot_of(destination.prefix);
  if (!slot) {
    strays_.erase(destination.prefix);
    return expects_heavy_ && is_heavy(destination.prefix);
  }
  const bool due = audience_ != Audience::default_only && holds(*slot) && routes_.state_of(*slot).withdrawn;
  if (store(now, *slot, false, false) || due) return true;
  // Routers that share their updates are each sent their own changes back.
  return audience_ == Audience::full_feed && routes_.last_change(*slot) != nullptr &&
         routes_.table().set_of(*slot).origin == self_;
}

bool View::store(Time now, RouteIndex slot, bool held, bool exact) {
  const bool owed = bits_.test(slot, &Block::owed);
  const bool was_wrong = bits_.is_wrong(slot);
  if (!unwithdrawn_.empty()) unwithdrawn_.erase(slot);
  bits_.edit(slot, [&](Block& block, uint64_t mask) {
    block.forget(mask);
    assign(block.held, mask, held);
    assign(block.exact, mask & block.wanted, exact);
    block.owed &= block.wrong() | ~mask;
  });
  if (listener_) listener_(slot);
  // Nobody waited for a slow reader at time 0, so its first table may still be on its way.
  if (slow_ && first_session_ && was_wrong && exact) return true;
  if (audience_ == Audience::default_only) return false;
  const RouteChange* change = routes_.last_change(slot);
  // A slow reader may be sent a whole history, in which the present state can come up more than once.
  if (slow_) return change != nullptr && (was_wrong || bits_.is_wrong(slot));
  if (owed && !bits_.is_wrong(slot)) {
    if (change->timed) {
      recorder_.note(customer_.index, change->sent,
                     [&](Figures& f) { f.route_delay.add(now - change->sent); });
    }
    routes_.stop_awaiting(now, slot, true);
  }
  return owed;
}

void View::unexplained(Time now, const Destination& destination, const Path* path) {
  if (!recorder_.started() || !present_ || routes_.arriving()) return;
  recorder_.unexplained_updates(customer_.index, self_.peer, now, 1, path == nullptr);
  recorder_.incident(Incident::Kind::unexplained_update, customer_.index, now, [&] {
    const Prefix prefix = destination.prefix.widen();
    const std::string update =
        path == nullptr ? fmt::format("a withdrawal of {}", prefix)
                        : fmt::format("{} via {}, {}", prefix, path->next_hop, to_string(path->attributes));
    return fmt::format("{} was sent {}{}", peer_name(self_.peer), update,
                       describe_last_change(now, destination.prefix));
  });
}

std::string View::describe_last_change(Time now, const ShortPrefix& prefix) const {
  const auto route = routes_.table().find(prefix);
  const RouteChange* change = route ? routes_.last_change(*route) : nullptr;
  if (change == nullptr) return "";
  return fmt::format("; {} had {} it {:.3f} s before",
                     routes_.is_own(routes_.table().set_of(*route).origin) ? "its router" : "the reflectors",
                     change->withdrawn ? "withdrawn" : "announced", to_seconds(now - change->sent));
}

// --- When the session ends.

void View::on_session_down(Time now) {
  listening_ = false;
  first_session_ = false;
  if (audience_ == Audience::reflector) config_.mark_stale(self_.peer);
  bits_.edit({0, slots_of(Family::ipv6).end}, [&](Block& block, uint64_t, RouteIndex first) {
    block.stale = block.held;
    RouteBits::for_each(slow_ ? 0 : block.owed, first,
                        [&](RouteIndex route) { routes_.stop_awaiting(now, route); });
    block.owed = 0;
  });
  strays_.clear();
}

void View::flush(Time now, Family family, Flush what) {
  const bool stale_only = what == Flush::stale;
  uint64_t flushed = 0;
  if (audience_ == Audience::reflector && family == Family::ipv4)
    flushed = config_.flush(self_.peer, stale_only);
  if ((stale_only ? bits_.counts().stale : bits_.counts().held) != 0) {
    bits_.edit(slots_of(family), [&](Block& block, uint64_t mask, RouteIndex first) {
      const uint64_t gone = mask & (stale_only ? block.stale : block.held);
      flushed += static_cast<uint64_t>(std::popcount(gone));
      // What churn withdrew meanwhile is explained: a restarted sandbox never knew it, and cannot withdraw
      // it.
      RouteBits::for_each(audience_ == Audience::reflector ? gone & ~block.wanted : 0, first,
                          [&](RouteIndex route) { flushed -= routes_.state_of(route).withdrawn; });
      // So is what churn brought back so lately that the announcement is still on its way.
      const bool may_cross = audience_ == Audience::reflector && stale_only;
      RouteBits::for_each(may_cross ? gone & block.wanted & block.owed : 0, first, [&](RouteIndex route) {
        const RouteChange& change = *routes_.last_change(route);
        flushed -= change.toggled && now <= change.sent + kOvertaking;
      });
      block.forget(gone);
      const uint64_t heard = gone & block.owed & ~block.wrong();
      block.owed &= ~heard;
      RouteBits::for_each(slow_ ? 0 : heard, first,
                          [&](RouteIndex route) { routes_.stop_awaiting(now, route); });
      if (listener_) RouteBits::for_each(gone, first, listener_);
    });
  }
  if (flushed == 0 || audience_ != Audience::reflector || what == Flush::crash || !present_) return;
  recorder_.unexplained_updates(customer_.index, self_.peer, now, flushed, true);
  recorder_.incident(Incident::Kind::unexplained_update, customer_.index, now,
                     [&] { return fmt::format("{} flushed {} routes", peer_name(self_.peer), flushed); });
}

// --- Answers.

bool View::holds_any() const {
  return bits_.counts().held != 0 ||
         (audience_ == Audience::reflector && config_.held(self_.peer, false) != 0);
}

bool View::holds_stale() const {
  return bits_.counts().stale != 0 ||
         (audience_ == Audience::reflector && config_.held(self_.peer, true) != 0);
}

bool View::whole() const {
  return slow_ ||
         (bits_.counts().missing == 0 && (audience_ != Audience::reflector || config_.whole(self_.peer)));
}

uint64_t View::differences() const {
  uint64_t markers = 0;
  if (audience_ == Audience::reflector) {
    markers = present_ ? config_.differences(self_.peer) : config_.held(self_.peer, false);
  }
  return static_cast<uint64_t>(bits_.counts().wrong) + strays_.size() + markers;
}

std::string View::describe_difference() const {
  const std::string peer = peer_name(self_.peer);
  if (!strays_.empty())
    return fmt::format("{} holds {}, which is in no table of its", peer, strays_.begin()->widen());
  const auto slot = bits_.first_wrong();
  if (!slot) return fmt::format("{} does not hold just the marker of the last config change", peer);
  const Prefix prefix = audience_ == Audience::default_only ? Prefix{{kFamilies[*slot]}, 0}
                                                            : routes_.table().prefix_of(*slot).widen();
  if (!holds(*slot)) return fmt::format("{} lacks {}", peer, prefix);
  if (!bits_.test(*slot, &Block::wanted)) return fmt::format("{} holds {} and should not", peer, prefix);
  if (bits_.test(*slot, &Block::stale)) return fmt::format("{} holds {} as stale", peer, prefix);
  std::string text = fmt::format("{} holds {} with the wrong attributes or next hop", peer, prefix);
  if (audience_ == Audience::default_only) return text;
  const auto should_be =
      expected(routes_.table().set_of(*slot), routes_.state_of(*slot).variant, prefix.length);
  return fmt::format("{}; it should have {}", text, to_string(should_be));
}

}  // namespace perch::lab
