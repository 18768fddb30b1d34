#pragma once

// Who the customers are: everything about them that follows from the scenario and its seed.

#include "base/address.h"
#include "base/ids.h"
#include "lab/scenario/scenario.h"

namespace perch::lab {

// Dense over all sites, with the customers that a step will provision.
using CustomerIndex = uint32_t;

// A customer's peers are numbered with the reflectors first and then its routers.
using PeerIndex = uint32_t;

// Plus an ASBR's number, it stands for the session between that ASBR and the border of the other number.
inline constexpr PeerIndex kBetweenNumbers = UINT16_MAX;
// For one between two sites' borders.
inline constexpr PeerIndex kBetweenSites = kBetweenNumbers - 1;

constexpr bool is_reflector(PeerIndex peer) { return peer < kReflectors; }

struct CustomerPlan {
  CustomerIndex index = 0;
  CustomerName name;
  std::string local_name;  // as its site's controllers know it
  uint32_t in_site = 0;    // numbers its address, MAC and label
  uint32_t shard = 0;
  bool provisioned = false;  // absent until a step adds it
  bool behind_borders = false;
  bool behind_asbrs = false;
  uint32_t pair = 0;  // of those, from zero
  uint64_t seed = 0;

  uint32_t routes = 0;
  uint32_t routers = 0;
  Vni first_vni{};  // of its first router's circuit, were it untagged; the others follow
  uint32_t tags = 0;
  uint32_t rate_kbps = 0;
  double from_backbone = 0;
  // If those routes are the Internet's table: the first customer of its site and pair that has it. Behind
  // borders, only that one's reflectors announce it.
  std::optional<CustomerIndex> internet_of;
  uint64_t internet_seed = 0;
  double ipv6 = 0;
  uint32_t policy_terms = 0;
  uint16_t hold_s = 0;
  Duration bfd_interval{};
  std::string preferred_host;

  // How many of the routers have each trait; see RouterTraits.
  uint32_t full_feeds = 0;
  uint32_t graceful = 0;
  uint32_t slow_readers = 0;
  uint32_t md5 = 0;
  uint32_t bfd = 0;

  double traffic_share = 0;  // of its site's load
  double churn_share = 0;

  std::vector<CustomerIndex> vpn;  // itself and its namesakes in the sites that its group spans, by site

  [[nodiscard]] uint32_t member() const {
    return static_cast<uint32_t>(std::ranges::find(vpn, index) - vpn.begin());
  }
  // Its routers have the same AS numbers in every site, and would take each other's routes for loops.
  [[nodiscard]] bool overrides_as() const { return vpn.size() > 1; }
  // The longest that a peer can take to notice that the sandbox has given their session up.
  [[nodiscard]] Duration slowest_notice() const { return (hold_s + 1) * 1s; }
  // Its pair's border of that number, among all the site's.
  [[nodiscard]] uint32_t border(PeerIndex reflector) const { return pair * kBorders + reflector; }
  [[nodiscard]] uint32_t peers() const { return kReflectors + routers; }
};

struct RouterTraits {
  bool full_feed = false;  // otherwise it is sent a default route
  bool graceful = false;
  bool slow_reader = false;
  bool md5 = false;
  bool bfd = false;
};

RouterTraits traits_of(const CustomerPlan& customer, PeerIndex router);

class Plan {
 public:
  // Each shard is a thread that plays both ends for some of the customers.
  Plan(Scenario scenario, uint32_t shards);

  // As many as the scenario's packets, sessions and routes need.
  static uint32_t shards_wanted(const Scenario& scenario);

  [[nodiscard]] const Scenario& scenario() const { return scenario_; }
  [[nodiscard]] uint32_t shards() const { return shards_; }
  // A shard with too many packets for one thread has lanes. They are numbered on from the last shard, and
  // this has the shard of each.
  [[nodiscard]] std::vector<uint32_t> shards_of_lanes() const;
  [[nodiscard]] const std::vector<CustomerPlan>& customers() const { return customers_; }
  [[nodiscard]] const CustomerPlan& customer(CustomerIndex index) const { return customers_[index]; }
  [[nodiscard]] std::span<const CustomerPlan> customers_in(uint32_t site) const {
    return std::span(customers_).subspan(site * customers_per_site(), customers_per_site());
  }
  [[nodiscard]] CustomerIndex index_of(CustomerName name) const;
  [[nodiscard]] bool serves(uint32_t shard, uint32_t site) const;
  [[nodiscard]] uint32_t first_shard_of(uint32_t site) const { return first_shards_[site]; }
  [[nodiscard]] uint32_t customers_per_site() const { return group_starts_.back(); }
  // In the records of where sandboxes are, the borders follow the customers.
  [[nodiscard]] CustomerIndex border_index(uint32_t site, uint32_t border) const {
    return static_cast<CustomerIndex>(customers_.size()) + site * borders() + border;
  }
  [[nodiscard]] bool has_borders() const { return scenario_.fleet.backbone != Backbone::direct; }
  [[nodiscard]] bool has_asbrs() const { return scenario_.fleet.backbone == Backbone::asbrs; }
  [[nodiscard]] bool has_joined_sites() const {
    return scenario_.fleet.backbone == Backbone::joined && scenario_.fleet.sites > 1;
  }
  // These two, in each site.
  [[nodiscard]] uint32_t border_pairs() const { return has_borders() ? scenario_.fleet.border_pairs : 0; }
  [[nodiscard]] uint32_t borders() const { return border_pairs() * kBorders; }
  [[nodiscard]] size_t sandboxes() const { return border_index(scenario_.fleet.sites, 0); }

 private:
  void add_site(uint32_t site);
  [[nodiscard]] CustomerIndex first_with_internet_like(const CustomerPlan& customer) const;
  void share_pairs();
  void share_load(uint32_t site);
  void assign_shards();
  [[nodiscard]] uint32_t idlest_for(const CustomerPlan& customer, const std::vector<double>& busy) const;

  Scenario scenario_;
  uint32_t shards_;
  std::vector<uint32_t> group_starts_;  // within a site, and one past the last
  std::vector<CustomerPlan> customers_;
  std::vector<uint32_t> first_shards_;  // that serve each site
};

}  // namespace perch::lab
