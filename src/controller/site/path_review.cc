#include "controller/site/path_review.h"

#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

using Path = proto::SwitchPath;

// Each choice of other routers sends the list of switches to every I/O node.
constexpr uint64_t kTicksPerChoiceOfRouters = 40;
constexpr uint64_t kTicksPerKeeping = 10;

bool is_io(const Node& node) { return node.record.role == Role::io; }

Path::State state_of(const Node& node, Ipv4Address address) {
  const auto found = node.paths.reported.find(address);
  return found == node.paths.reported.end() ? Path::STATE_UNKNOWN : found->second.state();
}

}  // namespace

void PathReview::tick() {
  ++ticks_;
  const bool has_news = take_news();
  has_unkept_news_ |= has_news;
  if (has_news || has_ripe_check_) review();
  has_ripe_check_ = checks_.tick();
  review_links();
  flood_lists_.tick();
  pass_on_strays();
  if (ticks_ % kTicksPerKeeping == 0 && std::exchange(has_unkept_news_, false)) keep_heard_routers();
  if (ticks_ % kTicksPerChoiceOfRouters != 0) return;
  for (const Ipv4Address address : short_of_witnesses_) cell_.switches.probe_other_routers(address);
  sole_words_.review(sole_witnesses_);
}

void PathReview::on_report(Node& node, const proto::Report& report) {
  // A node that has just joined must not count as tested until the next tick.
  if (report.complete()) review();
  flood_lists_.on_report(node, report);
  if (report.has_stray_frames()) strays_[node.name()] = report.stray_frames();
}

// Each gate picks out those of its own customers; see io/underlay/bypass_watch.h.
void PathReview::pass_on_strays() {
  if (strays_.empty()) return;
  proto::FromController message;
  for (const auto& [name, strays] : strays_) message.mutable_stray_frames()->MergeFrom(strays);
  strays_.clear();
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (is_io(node) && node.up) send(cell_, node.stream, message);
  }
}

// A customer's way off a lossy link depends on the grades of its other links too.
void PathReview::review_links() {
  bool has_news = false;
  for (auto& [name, node] : cell_.fleet.nodes()) has_news |= std::exchange(node.paths.has_new_grades, false);
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (has_news && node.paths.count_lossy_peers() > 0) cell_.replan_customers_of(node);
  }
}

void PathReview::keep_heard_routers() {
  Switches::Heard heard;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (!node.up) continue;
    for (const auto& [address, path] : node.paths.reported)
      heard[address].insert(heard[address].end(), path.heard().begin(), path.heard().end());
  }
  cell_.switches.keep(heard, [this](CustomerId id) {
    const Customer* customer = cell_.find(id);
    return customer && !customer->deleted ? &customer->config() : nullptr;
  });
}

bool PathReview::take_news() {
  bool news = std::exchange(switches_version_, cell_.switches.version()) != cell_.switches.version();
  std::vector<Incarnation> witnesses;
  for (auto& [name, node] : cell_.fleet.nodes()) {
    news |= std::exchange(node.paths.has_news, false);
    if (node.up) witnesses.push_back(node.process().incarnation);
  }
  news |= witnesses != witnesses_;
  witnesses_ = std::move(witnesses);
  return news;
}

void PathReview::review() {
  survey();
  doubt_reports();
  for (auto& [name, node] : cell_.fleet.nodes()) {
    if (!is_io(node)) continue;
    review_node(node);
    review_quality(node);
  }
  review_unanswered();
  review_mtus();
}

void PathReview::survey() {
  reached_.clear();
  confirmed_.clear();
  sole_witnesses_.clear();
  unanswered_.clear();
  carrying_.clear();
  reached_cleanly_.clear();
  short_of_witnesses_.clear();
  std::set<Ipv4Address> answering;
  bool is_changed = std::erase_if(has_answered_, [this](Ipv4Address address) {
                      return !cell_.switches.contains(address);
                    }) != 0;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (!node.up) continue;
    for (const auto& [address, path] : node.paths.reported) {
      if (!cell_.switches.contains(address)) continue;
      if (path.has_answered()) is_changed |= has_answered_.insert(address).second;
      if (path.state() == Path::STATE_UP) note_reached(address, path);
      if (path.state() == Path::STATE_DOWN) unanswered_.insert(address);
      if (path.carries_traffic()) carrying_.insert(address);
      if (path.state() == Path::STATE_DOWN || path.has_sole_witness()) short_of_witnesses_.insert(address);
      if (path.state() == Path::STATE_UP || path.state() == Path::STATE_RECOVERING) answering.insert(address);
    }
  }
  for (const Ipv4Address address : answering) unanswered_.erase(address);
  if (is_changed) cell_.ledger.put(keys::kAnsweredSwitches, has_answered_);
}

void PathReview::note_reached(Ipv4Address address, const Path& path) {
  reached_.insert(address);
  if (path.grade() == proto::GRADE_CLEAN) reached_cleanly_.insert(address);
  if (path.has_sole_witness()) {
    const auto& first = sole_witnesses_.try_emplace(address, path.sole_witness()).first->second;
    if (first.customer() == path.sole_witness().customer()) return;
  }
  confirmed_.insert(address);
}

void PathReview::insert(SwitchSet& set, Ipv4Address address) const {
  if (confirmed_.contains(address)) return set.insert(address, cell_.switches.is_core(address));
  set.insert_for(address, Vni{sole_witnesses_.at(address).vni()});
}

// Where every node loses packets, none is better and nothing is measured.
void PathReview::doubt_reports() {
  PathChecks::Doubts of_reach;
  PathChecks::Doubts of_loss;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (!node.up) continue;
    for (const auto& [address, path] : node.paths.reported) {
      if (path.grade() != proto::GRADE_CLEAN && reached_cleanly_.contains(address))
        of_loss[address].insert(name);
      if (path.state() != Path::STATE_DOWN) continue;
      of_reach[address].insert(name);
      // The name of no node: a switch that returns for one is checked anew for the others.
      if (reached_.contains(address)) of_reach[address].insert("");
    }
  }
  checks_.set_doubts(std::move(of_reach), std::move(of_loss));
}

void PathReview::review_node(Node& node) {
  SwitchSet unproven;
  SwitchSet lost;
  for (const Ipv4Address address : reached_) {
    const Path::State state = state_of(node, address);
    if (state == Path::STATE_UP && !node.paths.reported.at(address).is_measuring()) continue;
    insert(unproven, address);
    // A path that answers again stays lost until it is up, but does not become so: it may only be congested.
    const bool stays_lost = node.paths.lost.addresses().contains(address) &&
                            (state == Path::STATE_DOWN || state == Path::STATE_RECOVERING);
    if (node.up && (stays_lost || (state == Path::STATE_DOWN && checks_.has_lost(node, address))))
      insert(lost, address);
  }
  if (unproven != node.paths.unproven) cell_.to_plan.insert(cell_.moving.begin(), cell_.moving.end());
  if (lost != node.paths.lost) {
    cell_.replan_customers_of(node);
    log_changes(node, lost);
  }
  node.paths.unproven = std::move(unproven);
  node.paths.lost = std::move(lost);
}

void PathReview::review_quality(Node& node) {
  SwitchSet poor;
  SwitchSet lossy;
  std::map<Ipv4Address, NodePaths::Narrow> narrow;
  for (const auto& [address, path] : node.paths.reported) {
    const bool is_core = cell_.switches.is_core(address);
    if (path.mtu() != 0) narrow[address] = {path.mtu(), is_core};
    if (path.grade() == proto::GRADE_LOSSY && path.has_sole_loser()) {
      lossy.insert_for(address, Vni{path.sole_loser().vni()});
    } else if (path.grade() == proto::GRADE_LOSSY || path.grade() == proto::GRADE_FLAPPING) {
      lossy.insert(address, is_core);
    }
    if (!node.up || path.grade() == proto::GRADE_CLEAN || !reached_cleanly_.contains(address)) continue;
    const bool was_poor = node.paths.poor.addresses().contains(address);
    if (!was_poor && !checks_.loses_more(node, address)) continue;
    path.has_sole_loser() ? poor.insert_for(address, Vni{path.sole_loser().vni()}) : insert(poor, address);
    if (was_poor) continue;
    cell_.log(
        {.kind = "path_lossy",
         .message = fmt::format("{} loses packets to {}", node.name(), cell_.switches.name_of(address))});
  }
  if (poor != node.paths.poor || narrow != node.paths.narrow) cell_.replan_customers_of(node);
  node.paths.poor = std::move(poor);
  node.paths.lossy = std::move(lossy);
  node.paths.narrow = std::move(narrow);
}

void PathReview::log_changes(const Node& node, const SwitchSet& lost) {
  const std::set<Ipv4Address>& before = node.paths.lost.addresses();
  for (const Ipv4Address address : lost.addresses()) {
    if (before.contains(address)) continue;
    cell_.log({.kind = "path_lost",
               .message = fmt::format("{} cannot reach {}", node.name(), cell_.switches.name_of(address))});
  }
  for (const Ipv4Address address : before) {
    if (state_of(node, address) != Path::STATE_UP) continue;
    cell_.log({.kind = "path_restored",
               .message = fmt::format("{} reaches {} again", node.name(), cell_.switches.name_of(address))});
  }
}

// A switch behind which the config names no router is not at fault: its hosts may just have left.
void PathReview::review_unanswered() {
  for (const Ipv4Address address : unanswered_) {
    if (carrying_.contains(address) || !cell_.switches.has_named_router(address) ||
        !checks_.has_lasted(address) || !silent_.insert(address).second)
      continue;
    cell_.log({.kind = "switch_silent",
               .message = fmt::format("{} answers no I/O node", cell_.switches.name_of(address))});
  }
  std::erase_if(silent_, [this](Ipv4Address address) {
    if (!reached_.contains(address) && !carrying_.contains(address))
      return !cell_.switches.has_named_router(address);
    cell_.log({.kind = "path_restored",
               .message = fmt::format("{} answers again", cell_.switches.name_of(address))});
    return true;
  });
}

void PathReview::review_mtus() {
  const std::vector<NarrowPaths> before = std::exchange(narrow_, find_narrow_paths(cell_));
  for (const NarrowPaths& paths : narrow_) {
    if (std::ranges::none_of(before, [&](const NarrowPaths& known) { return known.covers(paths); }))
      cell_.log({.kind = "path_mtu", .message = paths.message});
  }
}

}  // namespace perch::controller
