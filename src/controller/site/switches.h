#pragma once

// The site's switches, the routers behind each, and the few of those routers that the I/O nodes probe to test
// their paths (docs/paths.md). Every node is told the same routers, so a dead router looks the same to all.

#include <functional>
#include <map>
#include <set>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "config/site.h"
#include "proto/control.pb.h"

namespace perch::controller {

class Switches {
 public:
  static constexpr size_t kProbedRouters = 32;  // of customers, for each switch; they share the probes
  static constexpr size_t kWidestRouters = 2;   // more, if their circuits have a larger MTU than those

  struct Router {
    uint16_t switch_port = 0;
    Vni vni{};
    IpAddress address;
    uint16_t mtu = 0;
    CustomerId customer{};  // none on the core
    Ipv4Address arp_sender;

    [[nodiscard]] int width() const { return mtu + static_cast<int>(tag_bytes_of(vni)); }
    [[nodiscard]] proto::Switch::Router to_proto() const;
    bool operator==(const Router&) const = default;
  };

  void set_site(const config::Site* site);
  void set_customer(CustomerId id, const config::Customer& config);
  void remove_customer(CustomerId id);

  // Each counts once for each switch that it may be behind.
  static size_t count_routers(const config::Customer& config);

  // For a switch where some node hears too few routers: names the next ones, if there are more than it has.
  void probe_other_routers(Ipv4Address address);

  // Has these probed, beside any that are named anyway, in place of the last such list. They are
  // what the nodes have heard behind each switch, whether or not the config names them.
  using Heard = std::map<Ipv4Address, std::vector<proto::Switch::Router>>;
  void keep(const Heard& heard, const std::function<const config::Customer*(CustomerId)>& config_of);

  // Has none of the customer's routers behind the switch probed any more. Returns whether that is news.
  bool disregard(Ipv4Address address, CustomerId customer);

  // For the test of flood lists: one of the core's routers, `count` that the config names and as many that
  // have been heard. Repeated calls go round all of them.
  std::vector<Router> next_routers(Ipv4Address address, size_t count);
  [[nodiscard]] bool has_router(Ipv4Address address, const Router& router) const;
  [[nodiscard]] std::optional<Router> find_probed(Ipv4Address address,
                                                  const proto::Switch::Router& heard) const;

  // The switch after that address, or else the first. There must be one.
  [[nodiscard]] Ipv4Address next_after(Ipv4Address address) const;

  // These know only the switches that can be tested, which are those with a router in the config or one that
  // has been heard.
  [[nodiscard]] size_t size() const { return switches_.size(); }
  [[nodiscard]] bool contains(Ipv4Address address) const { return switches_.contains(address); }
  [[nodiscard]] bool has_named_router(Ipv4Address address) const;
  [[nodiscard]] bool is_core(Ipv4Address address) const { return std::ranges::count(of_core_, address) != 0; }

  // The switches of the EVPN fabric. They include those that cannot be tested.
  [[nodiscard]] bool is_evpn_leaf(Ipv4Address address) const { return evpn_ && evpn_->has_leaf(address); }
  [[nodiscard]] std::set<Ipv4Address> evpn_leaves() const;

  // As the operator is told of it.
  [[nodiscard]] std::string name_of(Ipv4Address address) const {
    return fmt::format("{}switch {}", is_core(address) ? "core " : "", address);
  }
  [[nodiscard]] std::string names_of(const std::set<Ipv4Address>& addresses) const;

  // Rises whenever to_proto() may have changed.
  [[nodiscard]] uint64_t version() const { return version_; }
  [[nodiscard]] proto::Switches to_proto() const;

 private:
  // Every customer's first router comes before any customer's second, so that no one customer is relied on.
  struct Rank {
    uint32_t within_customer = 0;
    CustomerId customer{};

    auto operator<=>(const Rank&) const = default;
  };

  struct Switch {
    std::vector<Router> on_core;  // all are probed, as the config does not say which is behind which switch
    absl::btree_map<Rank, Router> on_circuits;           // a large site has millions in all
    absl::btree_set<std::pair<int, Rank>> widest_first;  // by the negated width
    Rank first_probed;
    Rank next_named;  // where next_routers() goes on
    size_t next_kept = 0;
    size_t next_on_core = 0;
    uint32_t customers_told = 0;
    std::vector<Router> kept;
    std::set<CustomerId> disregarded;
    std::vector<Router> probed;
  };

  std::vector<Ipv4Address> remove_routers(CustomerId id);
  static std::optional<Router> find_router(const config::Customer& config, Ipv4Address address,
                                           const proto::Switch::Router& heard);
  static bool is_named(const Switch& its_switch, const Router& router);
  void choose_routers(Ipv4Address address);
  static void add_second_witness(const Switch& its_switch, std::vector<Router>& probed);

  std::map<Ipv4Address, Switch> switches_;
  std::map<CustomerId, std::vector<Ipv4Address>> of_customer_;
  std::map<Ipv4Address, uint32_t> customers_at_;
  std::vector<Ipv4Address> of_core_;
  std::optional<config::Evpn> evpn_;
  uint64_t version_ = 1;
};

// The first few, and how many more there are.
std::string list_some(std::vector<std::string> names);

}  // namespace perch::controller
