#include "lab/speakers/feed.h"

#include "lab/model/addresses.h"
#include "lab/model/heavy_routes.h"

namespace perch::lab {
namespace {

constexpr Ipv4Address kFarPe{0xc0000201};  // 192.0.2.1, where the backbone's routes come from

}  // namespace

// Gathers neighbouring routes that can share an UPDATE.
class Feed::Packer {
 public:
  Packer(Buffer& out, Safi safi) : out_(out), safi_(safi) {}

  template <class MakePath>
  void announce(uint64_t key, const Destination& destination, std::optional<Reflection> reflection,
                MakePath&& path) {
    if (begins_update(key, destination)) {
      path_ = path();
      reflection_ = reflection;
    }
    destinations_.push_back(destination);
  }

  void withdraw(const Destination& destination) {
    begins_update(kWithdrawal, destination);
    destinations_.push_back(destination);
  }

  void flush() {
    if (destinations_.empty()) return;
    const std::span<const Destination> all(destinations_.data(), destinations_.size());
    if (key_ == kWithdrawal) {
      encode_withdrawal(out_, safi_, all.front().prefix.family, all);
    } else {
      encode_announcement(out_, safi_, path_, reflection_, all);
    }
    destinations_.clear();
  }

  void end_of_rib(Family family) {
    flush();
    encode_withdrawal(out_, safi_, family, {});
  }

 private:
  static constexpr uint64_t kWithdrawal = ~uint64_t{0};

  bool begins_update(uint64_t key, const Destination& next) {
    if (!destinations_.empty() && key == key_ && destinations_.size() < kDestinationsPerUpdate &&
        destinations_.front().prefix.family == next.prefix.family) {
      return false;
    }
    flush();
    key_ = key;
    return true;
  }

  Buffer& out_;
  Safi safi_;
  uint64_t key_ = 0;
  Path path_;
  std::optional<Reflection> reflection_;
  boost::container::static_vector<Destination, kDestinationsPerUpdate> destinations_;
};

void Feed::start() {
  running_ = true;
  walks_.clear();
  for (const Family family : {Family::ipv6, Family::ipv4}) {
    if (!carries(customer_, family)) continue;
    // A session that customers share has one End-of-RIB for all.
    const bool has_own_session = !(customer_.behind_borders && self_.is_backbone());
    const bool is_announced_for_another =
        !has_own_session && customer_.internet_of.value_or(customer_.index) != customer_.index;
    walks_.push_back({family,
                      is_announced_for_another ? RouteRange{} : routes_.table().routes_of(family, self_),
                      has_own_session});
    for (uint32_t member = 0; self_.is_backbone() && member < customer_.vpn.size(); ++member) {
      if (member != self_.member)
        walks_.push_back({family, routes_.table().routes_of_member(family, member)});
    }
  }
}

void Feed::stop() {
  running_ = false;
  walks_.clear();
  changes_.reset();
  heavy_ = {};
}

void Feed::changed(RouteIndex route) {
  if (!running_) return;
  if (!changes_) changes_ = std::make_unique<std::deque<RouteIndex>>();
  changes_->push_back(route);
}

void Feed::write(Buffer& out, size_t bytes) {
  Packer packer(out, self_.is_backbone() ? Safi::vpn : Safi::unicast);
  const size_t enough = out.size() + bytes;
  for (; backlog() != 0 && out.size() < enough; changes_->pop_front()) add(packer, changes_->front(), true);
  if (backlog() == 0) changes_.reset();
  while (!walks_.empty() && out.size() < enough) {
    Walk& walk = walks_.back();
    if (!walk.rest.empty()) {
      add(packer, walk.rest.begin++, false);
      continue;
    }
    if (walk.ends_family) packer.end_of_rib(walk.family);
    walks_.pop_back();
  }
  packer.flush();
  write_heavy(out, enough);
}

bool Feed::add_heavy_update() {
  constexpr uint32_t kMaxWaiting = 64;
  if (!running_ || heavy_.waiting == kMaxWaiting) return false;
  ++heavy_.waiting;
  return true;
}

void Feed::withdraw_heavy_routes() {
  heavy_ = {.to_withdraw = std::max(heavy_.to_withdraw, std::min(heavy_.sent, heavy_share()))};
}

uint32_t Feed::heavy_share() const { return kHeavyPrefixes / customer_.routers; }

void Feed::write_heavy(Buffer& out, size_t enough) {
  const auto own = [&](uint32_t number) {
    return std::array{Destination{heavy_prefix((self_.peer - kReflectors) * heavy_share() + number)}};
  };
  while (heavy_.to_withdraw != 0 && out.size() < enough)
    encode_withdrawal(out, Safi::unicast, Family::ipv4, own(--heavy_.to_withdraw));
  for (; heavy_.waiting != 0 && out.size() < enough; --heavy_.waiting, ++heavy_.sent) {
    const Path path{heavy_attributes(peer_as(self_.peer), heavy_.sent),
                    address_of(customer_, self_.peer, End::peer, Family::ipv4)};
    encode_announcement(out, Safi::unicast, path, std::nullopt, own(heavy_.sent % heavy_share()));
  }
}

void Feed::add(Packer& packer, RouteIndex route, bool with_withdrawal) const {
  const Table& table = routes_.table();
  const AttributeSet set = table.set_of(route);
  const RouteState state = routes_.state_of(route);
  const ShortPrefix prefix = table.prefix_of(route);
  const Destination destination = destination_of(set.origin, prefix);
  const CustomerPlan* remote = remote_member(set.origin);
  if (remote != nullptr && !routes_.learned(route)) return;
  if (state.withdrawn) {
    if (with_withdrawal) packer.withdraw(destination);
    return;
  }
  std::optional<Reflection> reflection;
  if (self_.is_backbone() && !customer_.behind_asbrs) {
    reflection = {remote != nullptr ? sandbox_address(*remote) : kFarPe,
                  reflector_address(customer_.name.site, self_.peer)};
  }
  packer.announce(table.attributes_key(set, state.variant, remote != nullptr ? prefix.length : 0),
                  destination, reflection, [&] { return path_of(set, state.variant, prefix); });
}

const CustomerPlan* Feed::remote_member(Origin origin) const {
  return routes_.is_far(origin) ? &plan_.customer(customer_.vpn[origin.member]) : nullptr;
}

Path Feed::path_of(const AttributeSet& set, Variant variant, const ShortPrefix& prefix) const {
  const CustomerPlan* remote = remote_member(set.origin);
  Path path = remote != nullptr ? Path{routes_.table().imported(set, variant, prefix.length),
                                       IpAddress::from(sandbox_address(*remote))}
                                : Path{routes_.table().announced(set, variant),
                                       address_of(customer_, self_.peer, End::peer, prefix.family)};
  if (self_.is_backbone() && customer_.behind_asbrs)
    path.next_hop =
        IpAddress::from(backbone_reflector_address(customer_.name.site, customer_.shard, self_.peer));
  if (self_.is_backbone())
    path.targets.push_back(
        route_target(remote != nullptr ? target_number(customer_) : backbone_target_number(customer_)));
  return path;
}

Destination Feed::destination_of(Origin origin, const ShortPrefix& prefix) const {
  if (const CustomerPlan* remote = remote_member(origin)) {
    return {prefix, sandbox_label(*remote), distinguisher(distinguisher_number(*remote))};
  }
  const bool is_asbr = self_.is_backbone() && customer_.behind_asbrs;
  return {prefix, is_asbr ? asbr_label(customer_, self_.peer) : backbone_label(customer_),
          distinguisher(backbone_distinguisher_number(customer_))};
}

}  // namespace perch::lab
