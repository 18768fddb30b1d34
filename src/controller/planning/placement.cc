#include "controller/planning/placement.h"

#include "config/large_border.h"
#include "controller/planning/border_hosts.h"
#include "controller/planning/headroom.h"
#include "controller/site/better_paths.h"
#include "controller/site/site_format.h"
#include "controller/site/usage.h"

namespace perch::controller {
namespace {

// Kept free for the process itself, for copies in transit and for growth.
constexpr int64_t kReservedBytes = 24 << 20;
constexpr double kFillAtMost = 0.85;

// A host keeps to the gates that it has until they carry this much more than the lightest.
constexpr double kGateImbalance = 1.2;
constexpr double kGateSlack = 400;

// A node is preferred for the customer's switches until it has this much of the mean.
constexpr double kSwitchShare = 1.1;

// A gate is refilled up to this share of the mean number of customers, less a few.
constexpr double kIdleGate = 0.7;
constexpr double kIdleGateSlack = 4;

// Makes a host a little cheaper if it already has traffic with the customer's gate.
constexpr double kSharedGateDiscount = 0.9;

// A favoured node is filled up to this much of the mean number of seats.
constexpr double kFavouredShare = 1.2;

// Each pair of owner and shadow costs a stream of journal batches, and the fewer the streams, the more
// batches share a write. So an owner's small customers keep to this many hosts, enough to share its load if
// it dies.
constexpr int kShadowHosts = 8;
constexpr int64_t kSmallBytes = 1 << 20;
constexpr double kShadowSlack = 4;

// A border sends the Internet's table just when the customers that take it are busiest, and for a site's 25
// it needs as much CPU as two of them.
constexpr int64_t kTablesLikeABorder = 2;

// Differences between hosts that are less busy than this are mostly noise, and count for less.
constexpr double kNotableCpuUsPerS = 100'000;

constexpr double kExcessiveShare = 1.15;

// From the least to the most nearly fitting, so that the highest found explains a failure best.
enum class Misfit : uint8_t {
  role,
  quarantine,
  taken,
  down,
  drained,
  format,
  switching,
  unreachable,
  diverges,
  paths,
  worse,
  overloaded,
  packets,
  memory,
  other_build,
  old_owner,
  none
};

std::string lost_path(const Customer& customer, const Node& node) {
  const char* fault =
      node.paths.lost.used_by(customer.config()) ? "cannot reach" : "is not in the flood list of";
  return fmt::format("{} {} switch {}", node.name(), fault, *node.paths.lost_switch_of(customer.config()));
}

// An I/O node that has lost a switch is empty for a reason, and is not refilled.
bool is_sound_gate(const Node& node, const BorderHosts& borders) {
  return node.record.role == Role::io && node.in_service() && !node.overloaded &&
         !borders.is_kept_for_a_border(node) && !node.paths.lost.has_one_for_all_customers() &&
         !node.paths.poor.has_one_for_all_customers();
}

// Of the customers on the gates in service.
struct Census {
  double mean = 0;
  int64_t fewest = INT64_MAX;
  bool is_amid_patch = false;

  [[nodiscard]] bool are_few(int64_t customers) const {
    return static_cast<double>(customers) < mean * kIdleGate - kIdleGateSlack;
  }

  // The next wave of a patch fills it, with customers that must move anyway.
  [[nodiscard]] bool has_idle_gate() const { return are_few(fewest) && !is_amid_patch; }
};

Census census_of_gates(const Fleet& fleet) {
  Census census;
  int gates = 0;
  int favoured = 0;
  const BorderHosts borders(fleet);
  for (const auto& [name, node] : fleet.nodes()) {
    if (!is_sound_gate(node, borders)) continue;
    census.mean += static_cast<double>(node.usage.customers);
    census.fewest = std::min(census.fewest, node.usage.customers);
    ++gates;
    favoured += node.favoured ? 1 : 0;
  }
  census.is_amid_patch = favoured > 0 && favoured < gates;
  census.mean /= std::max(gates, 1);
  return census;
}

// Of those that carry no more than the mean load.
const Node* emptiest_quiet_gate(uint32_t group, const Fleet& fleet) {
  const int64_t mean_load = LoadSpread::of(Seat::gate, fleet).mean;
  const Node* emptiest = nullptr;
  const BorderHosts borders(fleet);
  for (const auto& [name, node] : fleet.nodes()) {
    if (!is_sound_gate(node, borders) || node.group != group || node.usage.load > mean_load) continue;
    if (!emptiest || node.usage.customers < emptiest->usage.customers) emptiest = &node;
  }
  return emptiest;
}

class Search {
 public:
  Search(const Customer& customer, const Vacancy& vacancy, const Fleet& fleet)
      : customer_(customer),
        vacancy_(vacancy),
        fleet_(fleet),
        footprint_(customer.footprint()),
        load_(customer.load(role_for(vacancy.seat))),
        cpu_us_per_s_(customer.cpu_us_per_s(vacancy.seat)),
        border_hosts_(fleet) {
    Company company = vacancy.company;
    for (const Seat seat : kSeats) {
      const Node* node = seat != vacancy.seat && company[seat] ? fleet.find(company[seat]->node) : nullptr;
      if (node) others_.push_back(node);
      if (seat == Seat::owner) owner_ = node;
    }
    uses_groups_ = !vacancy.ignores_groups && std::ranges::any_of(fleet.nodes(), [](const auto& entry) {
      return entry.second.group != 0;
    });
  }

  [[nodiscard]] Misfit misfit(const Node& node) const {
    const bool host = vacancy_.seat != Seat::gate;
    if (node.record.role != role_for(vacancy_.seat)) return Misfit::role;
    if (host && !customer_.belongs(node, vacancy_.seat)) return Misfit::quarantine;
    const auto shares_host = [&](const Node* other) {
      return share_a_host(other->process(), node.process());
    };
    if (std::ranges::any_of(others_, shares_host) || std::ranges::count(vacancy_.excluded, node.name())) {
      return Misfit::taken;
    }
    if (!fleet_.up(node.process())) return Misfit::down;
    if (node.draining() && !vacancy_.may_use_drained) return Misfit::drained;
    if (!node.speaks(fleet_.site_format().format)) return Misfit::format;
    for (const Node* other : others_) {
      if (other->up && other->writes && !node.formats().has(*other->writes)) return Misfit::switching;
      if (must_reach(*other) && fleet_.cut(other->process(), node.process())) return Misfit::unreachable;
    }
    if (misses_predecessor(node)) return Misfit::unreachable;
    if (is_serving_owner() && customer_.divergences.recur_on(node.name())) return Misfit::diverges;
    if (!vacancy_.may_lack_paths && node.paths.lost_switch_of(customer_.config())) return Misfit::paths;
    if (vacancy_.must_be_no_worse && why_worse(node)) return Misfit::worse;
    if (!vacancy_.may_be_overloaded && node.overloaded) return Misfit::overloaded;
    if (!vacancy_.may_be_overloaded && overload(node) && !relieves_holder(node)) return Misfit::packets;
    const bool needs_room = host && !vacancy_.may_overcommit && !customer_.has_copy(node.process());
    if (needs_room && (node.full || node.usage.memory + footprint_ > capacity(node))) return Misfit::memory;
    if (host && would_mix_large_border(node)) return Misfit::other_build;
    return host && has_owner_of_0_2_0() ? Misfit::old_owner : Misfit::none;
  }

  [[nodiscard]] bool would_mix_large_border(const Node& host) const {
    const Process* owner = vacancy_.must_be_no_worse ? customer_.serving() : vacancy_.company.owner;
    const proto::ReplicaReport* report = customer_.is_border() ? customer_.owner_report() : nullptr;
    return report != nullptr && report->memory_bytes() >= config::kLargeBorderBytes && owner != nullptr &&
           fleet_.up(*owner) && !customer_.has_copy(host.process()) &&
           !fleet_.share_a_build(*owner, host.process());
  }

  [[nodiscard]] bool has_owner_of_0_2_0() const {
    const Node* owner = customer_.serving() ? fleet_.running(*customer_.serving()) : nullptr;
    return owner && owner->up && owner->is_of_0_2_0;
  }

  [[nodiscard]] std::optional<Overload> overload(const Node& node) const {
    return vacancy_.seat == Seat::shadow ? std::nullopt : overload_by(customer_, node, fleet_);
  }

  [[nodiscard]] std::string why_too_much(const Node& node) const {
    return overload(node).value().describe(node);
  }

  [[nodiscard]] std::optional<std::string> why_worse(const Node& node) const {
    const Process* holder = customer_.seated(vacancy_.seat);
    for (const Node* other : others_) {
      // The shadow's link carries no packets, and does not keep the owner's from being mended.
      const bool is_worth_it = other != owner_ && vacancy_.seat == Seat::gate && holder && owner_ &&
                               fleet_.is_lossy(*holder, owner_->process());
      if (holder && !is_worth_it && fleet_.is_lossy(node.process(), other->process()) &&
          fleet_.is_clean(*holder, other->process()) && !has_failing_uplink(*holder))
        return fmt::format("packets are lost between {} and {}", node.name(), other->name());
    }
    if (holder && would_cost_standby(node, *holder))
      return fmt::format("{} reaches no I/O node that could be its standby", node.name());
    if (vacancy_.seat != Seat::gate) return std::nullopt;
    const Node* gate = holder ? fleet_.running(*holder) : nullptr;
    if (auto worse = worse_paths(customer_, node, gate)) return worse;
    return gate ? unconfirmed_loss(node, *gate) : std::nullopt;
  }

  // A move to such a node would wait for the leader's verdict, for longer than `perch drain` may stand still.
  // A patch and a node that is stopping do wait, as a drain that is blocked would end them.
  [[nodiscard]] std::optional<std::string> unconfirmed_loss(const Node& node, const Node& gate) const {
    if (gate.leaving || !gate.draining() || gate.mark() == DrainMark::for_patch) return std::nullopt;
    const auto lossier = node.paths.lossy.used_by(customer_.config(), [&](Ipv4Address address) {
      return gate.paths.verdict(address) == node::LinkVerdict::up;
    });
    if (!lossier || !has_sound_paths(customer_, gate)) return std::nullopt;
    return fmt::format("{} reports that it loses packets to switch {}", node.name(), *lossier);
  }

  [[nodiscard]] std::optional<std::string> fault_of_links(const Node& node) const {
    const auto is_missed = [&](const Node* other) {
      return must_reach(*other) && fleet_.is_severed(other->process(), node.process());
    };
    if (misses_predecessor(node) || std::ranges::any_of(others_, is_missed))
      return "it cannot reach the rest of its term";
    return why_worse(node);
  }

  [[nodiscard]] Result<Process> best() const {
    std::vector<const Node*> fitting;
    Misfit nearest = Misfit::role;
    const Node* nearest_node = nullptr;
    for (const auto& [name, node] : fleet_.nodes()) {
      const Misfit found = misfit(node);
      if (found > nearest) nearest_node = &node;
      nearest = std::max(nearest, found);
      if (found == Misfit::none) fitting.push_back(&node);
    }
    if (fitting.empty()) return explain(nearest, nearest_node);

    const Means means = means_of(fitting);
    std::vector<Rank> ranks;
    ranks.reserve(fitting.size());
    for (const Node* node : fitting) ranks.push_back(rank(*node, means));
    return fitting[std::ranges::min_element(ranks, std::less()) - ranks.begin()]->process();
  }

 private:
  // The least is chosen, so the first field weighs most.
  struct Rank {
    bool has_untested_path = false;
    bool is_overloaded = false;
    std::tuple<bool, bool, bool> flaws;
    int failed_turns = 0;
    int grave_rack_risk = 0;
    bool lacks_headroom = false;
    int rack_risk = 0;
    bool meets_other_border = false;
    int64_t other_pairs_borders = 0;
    BorderHosts::Excess crowds_a_border;
    bool needs_copy = false;
    size_t distance_of_group = 0;
    size_t new_switches = 0;
    bool is_new_to_owner = false;  // a gate that the owner uses already fills its bundles
    bool is_unfavoured = false;
    bool is_new_partner = false;
    double cost = 0;

    auto operator<=>(const Rank&) const = default;
  };

  // Over the fitting nodes, with the customer's share added so that none is zero.
  struct Means {
    double fill = 0;
    double arriving = 0;
    double load = 0;
    double sessions = 0;
    double cpu_us_per_s = 0;
    double seats = 0;
    int partners = 0;  // that have shadows of the owner's
    double lightest = std::numeric_limits<double>::max();
    int64_t own_load = 0;  // without what a failover would add
    double failover_load = 0;
    std::map<const Node*, size_t> new_switches;  // for each I/O node, those of the customer's that it lacks
    size_t most_new_switches = 0;
  };

  [[nodiscard]] Rank rank(const Node& node, const Means& means) const {
    Company company = vacancy_.company;
    company[vacancy_.seat] = &node.process();
    const int risk = rack_risk(company, fleet_);
    const bool is_gate = vacancy_.seat == Seat::gate;
    return {.has_untested_path = !node.paths.has_passed_for(customer_.config()),
            .is_overloaded = node.overloaded,
            .flaws = flaws(node),
            .failed_turns = customer_.failed_targets.turns(node.name()),
            .grave_rack_risk = grave_part_of(risk),
            .lacks_headroom = lacks_headroom(node, means),
            .rack_risk = risk,
            .meets_other_border = meets_other_border(customer_, &node),
            .other_pairs_borders = customer_.is_border() ? node.usage.borders : 0,
            .crowds_a_border = border_hosts_.excess_with(customer_, vacancy_.seat, node),
            .needs_copy = !is_gate && customer_.replica(node.process()) == nullptr,
            .distance_of_group = distance_of_group(node, means),
            .new_switches = is_gate ? new_switches(node, means) : 0,
            .is_new_to_owner = is_gate && !is_owners_gate(node, means),
            .is_unfavoured = !is_favoured(node, means),
            .is_new_partner = !is_partner(node, means),
            .cost = cost(node, means)};
  }

  // With three racks, the hosts leave one rack to the gate. If part of that rack is drained, its other I/O
  // nodes would take all the load. So one whose capacity is not known is held to its share.
  [[nodiscard]] bool lacks_headroom(const Node& node, const Means& means) const {
    if (would_exceed_capacity(customer_, node, vacancy_.seat == Seat::shadow ? owner_ : nullptr)) return true;
    if (border_hosts_.is_kept_for_a_border(node)) return true;
    if (vacancy_.seat != Seat::gate || node.capacity_pps != 0) return false;
    return LoadSpread{.mean = means.own_load + load_}.is_excessive(node.usage.load + load_);
  }

  // How many of the other members are outside the node's group. The first member goes by the switches
  // instead.
  [[nodiscard]] size_t distance_of_group(const Node& node, const Means& means) const {
    if (!uses_groups_) return 0;
    const bool has_share =
        seats_on(node) > means.seats * kGroupShare + kShadowSlack ||
        static_cast<double>(node.usage.load) > static_cast<double>(means.own_load) * kGroupShare + kGateSlack;
    if (!others_.empty()) {
      const auto is_outside = [&](const Node* other) { return has_share || other->group != node.group; };
      return static_cast<size_t>(std::ranges::count_if(others_, is_outside));
    }
    size_t fewest = means.most_new_switches;
    if (seats_on(node) > means.seats * kSwitchShare) return fewest;
    for (const auto& [gate, count] : means.new_switches) {
      if (gate->group == node.group) fewest = std::min(fewest, count);
    }
    return fewest;
  }

  // A gate tests its own customers' switches often, and the others seldom.
  [[nodiscard]] size_t new_switches(const Node& gate, const Means& means) const {
    const bool has_share =
        static_cast<double>(gate.usage.load + load_) > static_cast<double>(means.own_load) * kSwitchShare;
    return has_share ? means.most_new_switches : means.new_switches.at(&gate);
  }

  void count_new_switches(Means& means) const {
    const std::vector<uint32_t> switches = switches_of(customer_.config());
    for (const auto& entry : fleet_.nodes()) {
      const Node& node = entry.second;
      if (node.record.role != Role::io) continue;
      const auto is_new = [&](uint32_t address) { return !node.switches.contains(address); };
      const auto count = static_cast<size_t>(std::ranges::count_if(switches, is_new));
      means.new_switches[&node] = count;
      if (node.in_service()) means.most_new_switches = std::max(means.most_new_switches, count);
    }
  }

  // In a site that is short as a whole, it still helps to even the load.
  [[nodiscard]] bool relieves_holder(const Node& node) const {
    const Process* holder = customer_.seated(vacancy_.seat);
    const Node* from = holder ? fleet_.running(*holder) : nullptr;
    const auto there = from && from->in_service() ? overload(*from) : std::nullopt;
    const Overload here = overload(node).value();
    return there && there->needed - there->capacity > here.needed - here.capacity;
  }

  [[nodiscard]] bool is_serving_owner() const {
    return vacancy_.seat != Seat::gate && vacancy_.company.owner && customer_.serving() &&
           *vacancy_.company.owner == *customer_.serving();
  }

  // An owner that hands over can take the place of a shadow that its successor does not reach.
  [[nodiscard]] bool must_reach(const Node& other) const {
    const bool is_handover = vacancy_.must_be_no_worse && vacancy_.seat == Seat::owner;
    return !vacancy_.may_be_cut_off && !(is_handover && other.record.role == Role::host);
  }

  [[nodiscard]] bool misses_predecessor(const Node& node) const {
    const Process* holder = customer_.seated(vacancy_.seat);
    return vacancy_.must_be_no_worse && vacancy_.seat != Seat::shadow && holder &&
           fleet_.is_severed(*holder, node.process());
  }

  [[nodiscard]] bool would_cost_standby(const Node& node, const Process& holder) const {
    const Process* gate = vacancy_.seat == Seat::gate ? &node.process() : vacancy_.company.gate;
    const auto could_stand_by = [&](const Node* other) {
      return other && other->record.role == Role::io && other->in_service() && other->process() != *gate;
    };
    const Members& running = *customer_.running();
    if (!running.standby) return false;
    if (could_stand_by(fleet_.running(*running.standby)) && !fleet_.cut(*running.standby, node.process()))
      return false;
    const Node* from = fleet_.running(holder);
    if (!is_standby_in_touch(running, fleet_) || !from || !from->up ||
        from->mark() == DrainMark::allow_unprotected || has_failing_uplink(holder))
      return false;
    bool is_severed = false;
    for (const auto& [name, other] : fleet_.nodes()) {
      if (!could_stand_by(&other)) continue;
      if (!fleet_.cut(other.process(), node.process())) return false;
      is_severed |= fleet_.is_severed(other.process(), node.process());
    }
    return is_severed;
  }

  [[nodiscard]] bool has_failing_uplink(const Process& process) const {
    const Node* node = fleet_.running(process);
    return node && node->paths.lost_switch_of(customer_.config());
  }

  // A node with several lossy links is most likely at fault itself, and would have more.
  [[nodiscard]] std::tuple<bool, bool, bool> flaws(const Node& node) const {
    const auto is_faulty = [&](const Node* other) {
      return fleet_.is_lossy(node.process(), other->process()) ||
             fleet_.cut(node.process(), other->process());
    };
    return {std::ranges::any_of(others_, is_faulty), worse_paths(customer_, node, nullptr).has_value(),
            node.paths.count_lossy_peers() > 1};
  }

  static double fill(const Node& host, int64_t bytes) {
    return static_cast<double>(bytes) / static_cast<double>(std::max<int64_t>(capacity(host), 1));
  }

  // A shadow costs little until its owner dies, and then takes that host's load.
  [[nodiscard]] double load_on(const Node& node) const {
    const bool shadow = vacancy_.seat == Seat::shadow && owner_;
    return static_cast<double>(shadow ? load_with(*owner_, node.name()) : node.usage.load);
  }

  [[nodiscard]] double seats_on(const Node& node) const {
    return static_cast<double>(vacancy_.seat == Seat::shadow ? node.usage.shadows : node.usage.customers);
  }

  // Whatever goes to a node that has been patched need not move again.
  [[nodiscard]] bool is_favoured(const Node& node, const Means& means) const {
    return node.favoured && seats_on(node) <= means.seats * kFavouredShare &&
           !would_overload(customer_, vacancy_.seat, node, fleet_);
  }

  [[nodiscard]] bool is_partner(const Node& node, const Means& means) const {
    return means.partners >= kShadowHosts && footprint_ < kSmallBytes && load_on(node) > 0 &&
           seats_on(node) <= means.seats * kFavouredShare + kShadowSlack;
  }

  [[nodiscard]] Means means_of(const std::vector<const Node*>& nodes) const {
    Means means;
    const auto count = static_cast<double>(nodes.size());
    for (const Node* node : nodes) {
      means.fill += fill(*node, node->usage.memory + footprint_) / count;
      means.arriving += static_cast<double>(node->usage.arriving + footprint_) / count;
      means.load += (load_on(*node) + static_cast<double>(load_)) / count;
      means.sessions += static_cast<double>(node->usage.sessions + customer_.sessions()) / count;
      means.cpu_us_per_s += static_cast<double>(node->usage.cpu_us_per_s + cpu_us_per_s_) / count;
      means.seats += seats_on(*node) / count;
      if (vacancy_.seat == Seat::shadow && owner_ && load_on(*node) > 0) ++means.partners;
      means.lightest = std::min(means.lightest, load_on(*node));
      means.own_load += node->usage.load;
    }
    means.own_load /= std::ssize(nodes);
    if (vacancy_.seat == Seat::shadow && owner_) {
      for (const Node* node : nodes)
        means.failover_load +=
            static_cast<double>(load_after_loss(*node, *owner_, means.own_load) + load_) / count;
    }
    if (vacancy_.seat == Seat::gate || (uses_groups_ && others_.empty())) count_new_switches(means);
    return means;
  }

  [[nodiscard]] bool is_owners_gate(const Node& node, const Means& means) const {
    return owner_ && load_with(*owner_, node.name()) > 0 &&
           load_on(node) + static_cast<double>(load_) <= means.lightest * kGateImbalance + kGateSlack;
  }

  // The growth of the sum of squares of each resource, measured in its mean: so a large table goes by memory,
  // a busy customer by load and CPU time, and the many that are neither by their sessions.
  [[nodiscard]] double cost(const Node& node, const Means& means) const {
    const auto growth = [](auto used, auto added, double mean) {
      return static_cast<double>(2 * used + added) * static_cast<double>(added) / (mean * mean);
    };
    double cost = growth(load_on(node), static_cast<double>(load_), means.load);
    if (vacancy_.seat == Seat::gate) return cost;
    if (means.failover_load > 0)
      cost += growth(load_after_loss(node, *owner_, means.own_load), load_, means.failover_load);
    const bool takes_internet = customer_.config().internet == config::Internet::full;
    const int64_t feeding = takes_internet ? kTablesLikeABorder * node.usage.borders * footprint_ : 0;
    cost += growth(fill(node, node.usage.memory + feeding), fill(node, footprint_), means.fill);
    // A small copy has a lane of its own, and waits for no large one.
    if (footprint_ >= kSmallBytes) cost += growth(node.usage.arriving, footprint_, means.arriving);
    cost += growth(node.usage.sessions, customer_.sessions(), means.sessions);
    cost += growth(node.usage.cpu_us_per_s, cpu_us_per_s_, std::max(means.cpu_us_per_s, kNotableCpuUsPerS));
    const Process* gate = vacancy_.company.gate;
    const bool shares_gate = vacancy_.seat == Seat::owner && gate && load_with(node, gate->node) > 0;
    return shares_gate ? cost * kSharedGateDiscount : cost;
  }

  [[nodiscard]] Error explain(Misfit nearest, const Node* node) const {
    const char* kind = vacancy_.seat == Seat::gate ? "I/O node" : "host";
    const std::string* unlike = is_serving_owner() ? customer_.divergences.first_host() : nullptr;
    if (unlike && nearest <= Misfit::diverges) {
      if (const std::string& refusal = customer_.divergences.refusal_by(*unlike); !refusal.empty())
        return fail("{} cannot take it from {}, and no other host will do: {}", *unlike,
                    customer_.serving()->node, refusal);
      return fail("its copies on {} keep diverging from {}, and no other host will do", *unlike,
                  customer_.serving()->node);
    }
    switch (nearest) {
      case Misfit::memory:
        return fail("no host has {} MB free for its {}", (footprint_ >> 20) + 1, to_string(vacancy_.seat));
      case Misfit::other_build:
        return fail("it is too large to be copied to another build, and must be restarted; see the manual");
      case Misfit::old_owner:
        return Error{format_mismatch(*fleet_.find(customer_.serving()->node), fleet_)};
      case Misfit::unreachable:
        return fail("no other {} can reach the rest of its term", kind);
      case Misfit::paths:
        return fail("no other {} will do: {}", kind, lost_path(customer_, *node));
      case Misfit::worse:
        return fail("no other {} will do: {}", kind, *why_worse(*node));
      case Misfit::overloaded:
        return fail("no other {} will do: {} is overloaded", kind, node->name());
      case Misfit::packets:
        return fail("no other {} will do: {}", kind, why_too_much(*node));
      case Misfit::format:
        return fail("no other {} will do: {}", kind, format_mismatch(*node, fleet_));
      case Misfit::switching:
        return fail("its term has yet to change to the site's format");
      default:
        return fail("no {} is left to be its {}", kind, to_string(vacancy_.seat));
    }
  }

  const Customer& customer_;
  const Vacancy& vacancy_;
  const Fleet& fleet_;
  int64_t footprint_;
  int64_t load_;
  int64_t cpu_us_per_s_;
  BorderHosts border_hosts_;
  std::vector<const Node*> others_;
  const Node* owner_ = nullptr;
  bool uses_groups_ = false;
};

}  // namespace

LoadSpread LoadSpread::of(Seat seat, const Fleet& fleet) {
  int64_t total = 0;
  int64_t count = 0;
  int64_t lightest = 0;
  int64_t heaviest = 0;
  const BorderHosts borders(fleet);
  for (const auto& [name, node] : fleet.nodes()) {
    if (node.record.role != role_for(seat) || !node.in_service() || borders.is_kept_for_a_border(node))
      continue;
    total += node.usage.load;
    heaviest = std::max(heaviest, node.usage.load);
    lightest = count++ == 0 ? node.usage.load : std::min(lightest, node.usage.load);
  }
  return {total / std::max<int64_t>(count, 1), lightest, heaviest};
}

bool LoadSpread::is_excessive(int64_t load) const {
  return load > kHarmlessLoad && static_cast<double>(load) > static_cast<double>(mean) * kExcessiveShare;
}

bool would_overload(const Customer& customer, Seat seat, const Node& node, const Fleet& fleet) {
  return seat != Seat::shadow &&
         (would_exceed_capacity(customer, node, nullptr) ||
          LoadSpread::of(seat, fleet).is_excessive(node.usage.load + customer.load(role_for(seat))));
}

int64_t load_with(const Node& node, const std::string& partner) {
  const auto found = node.usage.load_with.find(partner);
  return found == node.usage.load_with.end() ? 0 : found->second;
}

int64_t capacity(const Node& host) {
  return static_cast<int64_t>(static_cast<double>(host.record.memory_bytes) * kFillAtMost) - kReservedBytes;
}

int machine_risk(const Company& company, const Fleet& fleet) {
  return share_a_machine(company.owner, company.shadow, fleet) ? 8 : 0;
}

int rack_risk(const Company& company, const Fleet& fleet) {
  const auto node_of = [&](const Process* process) { return process ? fleet.find(process->node) : nullptr; };
  const auto shared = [&](const Node* a, const Node* b) {
    return a && b && fleet.share_a_failure_domain(*a, *b) ? 1 : 0;
  };
  const Node* owner = node_of(company.owner);
  const Node* shadow = node_of(company.shadow);
  const Node* gate = node_of(company.gate);
  // Without both hosts the routes are lost. Without the gate and a host the customer waits for a fence.
  return machine_risk(company, fleet) + 4 * shared(owner, shadow) + 2 * shared(gate, owner) +
         shared(gate, shadow);
}

Result<> check_fit(const Customer& customer, const Vacancy& vacancy, const Node& node, const Fleet& fleet) {
  static constexpr std::array kReasons{"has the wrong role",
                                       "is on the other side of a quarantine",
                                       "has another seat in its term",
                                       "is not up",
                                       "is drained",
                                       "does not speak the site's format",
                                       "must wait for the rest of its term to change format",
                                       "cannot reach the rest of its term",
                                       "keeps diverging from its owner",
                                       "cannot reach a switch",
                                       "has worse paths",
                                       "is overloaded",
                                       "cannot carry its packets",
                                       "has too little memory free",
                                       "cannot take a copy from a host of 0.2.0"};
  const Search search(customer, vacancy, fleet);
  const Misfit misfit = search.misfit(node);
  if (misfit == Misfit::worse) return Error{*search.why_worse(node)};
  if (misfit == Misfit::packets) return Error{search.why_too_much(node)};
  if (misfit == Misfit::none) return Ok{};
  if (misfit == Misfit::format) return Error{format_mismatch(node, fleet)};
  if (misfit == Misfit::paths) return Error{lost_path(customer, node)};
  return fail("{} {}", node.name(), kReasons[raw(misfit)]);
}

std::optional<std::string> fault_of_links(const Customer& customer, const Vacancy& vacancy, const Node& node,
                                          const Fleet& fleet) {
  return Search(customer, vacancy, fleet).fault_of_links(node);
}

bool has_its_share(const Process& gate, const Fleet& fleet) {
  const Node* node = fleet.running(gate);
  return node && static_cast<double>(node->usage.customers) >= census_of_gates(fleet).mean;
}

const Node* idle_gate(const Process& gate, const Process& owner, const Fleet& fleet) {
  const Census census = census_of_gates(fleet);
  if (!census.has_idle_gate() || !has_its_share(gate, fleet)) return nullptr;
  const Node* emptiest = emptiest_quiet_gate(fleet.find(owner.node)->group, fleet);
  return emptiest && census.are_few(emptiest->usage.customers) ? emptiest : nullptr;
}

bool has_idle_gate(const Fleet& fleet) { return census_of_gates(fleet).has_idle_gate(); }

Result<Process> choose(const Customer& customer, const Vacancy& vacancy, const Fleet& fleet) {
  return Search(customer, vacancy, fleet).best();
}

}  // namespace perch::controller
