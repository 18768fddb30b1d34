#include "daemon/etcd/supervisor.h"

#include <csignal>

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "daemon/etcd/command.h"
#include "daemon/pause.h"
#include "runtime/system.h"

namespace perch::daemon::etcd {
namespace {

using runtime::monotonic_now;

constexpr Duration kEagerInterval = 50ms;  // until the member votes
constexpr Duration kRecordInterval = 500ms;
constexpr Duration kFoundingStagger = 100ms;
constexpr Duration kRestartPause = 500ms;
constexpr Duration kLeaderlessPatience = 20s;
constexpr Duration kSilentLearnerPatience = 5s;
constexpr Duration kLearnerPatience = 60s;
constexpr Duration kExitPatience = 2s;

bool is_at(const pb::Member& member, const std::string& url) {
  return std::ranges::count(member.peerurls(), url) > 0;
}

std::string initial_cluster(const NodeConfig& config) {
  std::vector<std::string> members;
  for (const auto& [name, address] : config.controllers)
    members.push_back(name + "=" + peer_url(config, address));
  return "--initial-cluster=" + absl::StrJoin(members, ",");
}

// etcd matches the others by URL, so their names do not matter.
std::string initial_cluster(const NodeConfig& config, const pb::MemberAddResponse& added) {
  std::vector<std::string> members;
  for (const pb::Member& member : added.members()) {
    const std::string name = member.id() == added.member().id() ? config.name : std::to_string(member.id());
    for (const std::string& url : member.peerurls()) members.push_back(fmt::format("{}={}", name, url));
  }
  return "--initial-cluster=" + absl::StrJoin(members, ",");
}

bool answers(const NodeConfig& config, const pb::Member& member) {
  const std::string_view scheme = url_scheme(config);
  if (member.clienturls().empty() || !member.clienturls(0).starts_with(scheme)) return false;
  const auto endpoint = Endpoint::parse(member.clienturls(0).substr(scheme.size()));
  return endpoint && Client(*endpoint, config.credentials.get()).status();
}

}  // namespace

Result<std::unique_ptr<Supervisor>> Supervisor::start(const NodeConfig& config) {
  auto program = runtime::find_program("etcd");
  if (!program) return fail("{}; install the package etcd-server", program.error().message);
  auto disk = Disk::open(config);
  if (!disk) return disk.error();
  return std::make_unique<Supervisor>(config, *std::move(program), *std::move(disk));
}

Supervisor::Supervisor(const NodeConfig& config, std::filesystem::path program, Disk disk)
    : config_(config),
      program_(std::move(program)),
      disk_(std::move(disk)),
      others_(config),
      record_(disk_.record()),
      ticket_(runtime::random_bits()) {
  publish(State::waiting);
  thread_ = std::jthread([this](std::stop_token stop) {
    stop_ = std::move(stop);
    run();
  });
}

Standing Supervisor::standing() const {
  const std::scoped_lock lock(mutex_);
  return published_;
}

void Supervisor::run() {
  while (const auto flags = find_way_to_start()) {
    ticket_ = runtime::random_bits();
    publish(State::starting);
    std::string why;
    if (const auto etcd = Child::start(etcd_command(config_, program_, *flags))) {
      why = watch(**etcd);
      (*etcd)->signal(SIGTERM);  // as the leader it hands over first
      (*etcd)->wait(kExitPatience);
    } else {
      why = etcd.error().message;
    }
    publish(State::waiting, why);
    if (!pause(stop_, kRestartPause)) return;
  }
}

std::optional<Supervisor::Flags> Supervisor::find_way_to_start() {
  const Time since = monotonic_now();
  do {
    auto flags = try_to_start(monotonic_now() - since);
    if (flags) return *std::move(flags);
    publish(State::waiting, flags.error().message);
  } while (pause(stop_, kEagerInterval));
  return std::nullopt;
}

Result<Supervisor::Flags> Supervisor::try_to_start(Duration waited) {
  if (disk_.has_log() && disk_.take_sole_survivor_mark()) {
    spdlog::warn("event=etcd_start how=sole_survivor");
    record_.outdated = false;
    return Flags{"--force-new-cluster", initial_cluster(config_)};
  }

  const std::vector<Standing> others = others_.standings();
  for (const Standing& other : others) {
    remember(record_, other);
    record_.outdated |= remembers_more(other, config_.name, record_);
  }
  if (const auto kept = keep_record(others); !kept) return kept.error();

  // A member that is still starting takes connections and leaves them unanswered.
  const bool any_votes = std::ranges::count(others, State::voting, &Standing::state) > 0;
  Client* quorum = any_votes ? others_.find_quorum() : nullptr;
  const auto& founder = std::ranges::min_element(config_.controllers, {}, &controller::Peer::name)->name;
  const Decision decision = decide({.self = standing(),
                                    .others = others,
                                    .controllers = config_.controllers.size(),
                                    .is_founder = founder == config_.name,
                                    .others_have_quorum = quorum != nullptr,
                                    .waited = waited});
  switch (decision.step) {
    case Decision::Step::write_charter:
      return found(write_charter(others));
    case Decision::Step::found:
      return found(decision.charter);
    case Decision::Step::rejoin:
      return rejoin(*quorum);
    case Decision::Step::resume:
      return resume();
    case Decision::Step::wait:
      break;
  }
  return Error{decision.reason};
}

Charter Supervisor::write_charter(const std::vector<Standing>& others) const {
  Charter charter{runtime::random_bits(), {ticket_}};
  for (const Standing& other : others) charter.tickets.push_back(other.ticket);
  return charter;
}

Result<Supervisor::Flags> Supervisor::found(const Charter& charter) {
  if (const auto erased = disk_.erase_log(); !erased) return erased.error();
  charter_ = charter;
  publish(State::waiting, "founding the cluster");
  // Members that start at the same instant each wait a second for every other's answer.
  pause(stop_, kFoundingStagger * (std::ranges::find(charter.tickets, ticket_) - charter.tickets.begin()));
  spdlog::info("event=etcd_start how=found");
  return Flags{"--initial-cluster-state=new", fmt::format("--initial-cluster-token={}", charter.token),
               initial_cluster(config_)};
}

// The log is erased only after a quorum has committed that it no longer counts on it.
Result<Supervisor::Flags> Supervisor::rejoin(Client& quorum) {
  if (const auto room = make_room_for_learner(quorum); !room) return room.error();
  const auto added = quorum.add_learner(peer_url(config_, config_.address));
  if (!added) return added.error();
  const auto status = quorum.status();
  if (!status) return status.error();
  if (const auto erased = disk_.erase_log(); !erased) return erased.error();

  // The index of our addition is past any progress that we ever reported.
  record_ = {.cluster = status->header().cluster_id(), .progress = status->raftindex()};
  if (const auto kept = keep_record(others_.standings()); !kept) return kept.error();
  spdlog::info("event=etcd_start how=rejoin through={}", quorum.member());
  return Flags{"--initial-cluster-state=existing", initial_cluster(config_, *added)};
}

// etcd 3.4 has room for one learner. Until it is free we stay a member, and our disk still counts.
Result<> Supervisor::make_room_for_learner(Client& quorum) {
  const auto list = quorum.members();
  if (!list) return list.error();
  const std::string url = peer_url(config_, config_.address);
  for (const pb::Member& member : list->members()) {
    if (!member.islearner() || is_at(member, url)) continue;
    if (std::exchange(blocking_learner_, member.id()) != member.id()) blocked_since_ = monotonic_now();
    const Duration blocked = monotonic_now() - blocked_since_;
    if (blocked < kSilentLearnerPatience || (blocked < kLearnerPatience && answers(config_, member))) {
      return fail("another controller is rejoining");
    }
    spdlog::warn("event=etcd_learner_evicted member={}", absl::StrJoin(member.peerurls(), ","));
    if (const auto removed = quorum.remove(member.id()); !removed) return removed.error();
  }
  for (const pb::Member& member : list->members()) {
    if (!is_at(member, url)) continue;
    if (const auto removed = quorum.remove(member.id()); !removed) return removed.error();
  }
  return Ok{};
}

Supervisor::Flags Supervisor::resume() const {
  spdlog::info("event=etcd_start how=resume progress={}", record_.progress);
  return {"--initial-cluster-state=existing", initial_cluster(config_)};
}

// Returns why the member should stop.
std::string Supervisor::watch(const Child& etcd) {
  Client member({config_.address, config_.etcd_client_port}, config_.credentials.get());
  Time excused_at = monotonic_now();
  while (pause(stop_, state_ == State::voting ? kRecordInterval : kEagerInterval)) {
    if (const auto status = etcd.wait()) return fmt::format("etcd ended with status {}", *status);
    const bool has_leader = check_member(member);
    if (const auto kept = keep_record(others_.standings()); !kept) return kept.error().message;

    // Without a quorum anywhere, starting over could only do harm.
    if (has_leader || (is_established(record_) && others_.find_quorum() == nullptr))
      excused_at = monotonic_now();
    if (monotonic_now() - excused_at > kLeaderlessPatience) return "etcd finds no leader";
  }
  return "perchd is stopping";
}

// Returns whether the member follows a leader.
bool Supervisor::check_member(Client& member) {
  const auto status = member.status();
  if (!status || status->leader() == 0) return false;
  record_.cluster = status->header().cluster_id();
  record_.progress = std::max(record_.progress, status->raftindex());
  if (!status->islearner()) {
    // etcd writes down that an entry is committed only along with a later one. Without that, a loss of power
    // would bring the members back not knowing of our promotion.
    if (state_ == State::voting || member.commit_nothing()) publish(State::voting);
    return true;
  }
  publish(State::learning);
  // etcd refuses until the learner has caught up.
  if (Client* quorum = others_.find_quorum()) (void)quorum->promote(status->header().member_id());
  return true;
}

Result<> Supervisor::keep_record(const std::vector<Standing>& others) {
  for (const Standing& other : others) remember(record_, other);
  auto saved = disk_.save(record_);
  publish(state_, standing().reason);
  return saved;
}

void Supervisor::publish(State state, std::string reason) {
  if (state != state_ || reason != standing().reason) {
    spdlog::info("event=etcd_member state={} reason=\"{}\"", to_string(state), reason);
  }
  state_ = state;
  Standing standing{config_.name,    state,   std::move(reason), disk_.record(),
                    disk_.has_log(), ticket_, charter_};
  const std::scoped_lock lock(mutex_);
  published_ = std::move(standing);
}

}  // namespace perch::daemon::etcd
