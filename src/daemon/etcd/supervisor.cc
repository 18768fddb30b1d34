#include "daemon/etcd/supervisor.h"

#include <csignal>

#include <spdlog/spdlog.h>

#include "daemon/etcd/agreement.h"
#include "daemon/etcd/command.h"
#include "daemon/pause.h"
#include "runtime/system.h"

namespace perch::daemon::etcd {
namespace {

using runtime::monotonic_now;

constexpr Duration kEagerInterval = 50ms;  // until the member votes
constexpr Duration kRecordInterval = 500ms;
constexpr Duration kAnswerLasts = 3s;  // longer than an election in etcd
constexpr Duration kRestartPause = 500ms;
constexpr int kMaxPauseDoublings = 4;  // after joins that have failed
constexpr Duration kAbandonedLearnerPatience = 5s;
constexpr Duration kLearnerPatience = 60s;
constexpr Duration kJoinPatience = 5s;       // a new cluster that all join needs no placeholder
constexpr Duration kElectionPatience = 10s;  // for others to read their logs and elect a leader
constexpr Duration kResumePatience = 30s;    // beside a majority that votes
constexpr Duration kLongestRound = 5s;
constexpr Duration kReadLogInterval = 30s;  // a leader may have come and gone between two rounds
constexpr Duration kExitPatience = 2s;
constexpr int kKilledBySignal = 128;  // and above, as an exit status

// By its name too, since the address may have passed to another controller.
bool is_predecessor(const Member& member, const NodeConfig& config) {
  return member.name == config.name && std::ranges::count(config.replaces, member.address) != 0;
}

size_t voters_among(const std::vector<Member>& members) {
  return static_cast<size_t>(std::ranges::count_if(
      members, [](const Member& each) { return !each.is_learner && !each.is_retired(); }));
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
      record_(disk_.record()),
      others_(config, record_),
      trust_(config, record_.certificates) {
  publish(State::waiting);
  thread_ = std::jthread([this](std::stop_token stop) {
    stop_ = std::move(stop);
    run();
  });
}

// Judged here, since a disk that stops the member can stop the supervisor's thread too.
Standing Supervisor::standing() const {
  const std::scoped_lock lock(mutex_);
  Standing standing = published_;
  if (config_.credentials) standing.revocation_list = config_.credentials->revocations().latest_pem();
  if (standing.state == State::voting && monotonic_now() > answered_at_ + kAnswerLasts) {
    standing.state = State::stalled;
    standing.reason = "its etcd member hangs, or is out of touch with a quorum";
  }
  return standing;
}

void Supervisor::run() {
  for (Time since = monotonic_now(); !stop_.stop_requested();) {
    if (!log_end_ && !must_reconnect_) log_end_ = disk_.read_log_end();
    // A voter that is only to lose its connections needs no witnesses for its disk.
    const auto flags = std::exchange(must_reconnect_, false) ? Flags{"--initial-cluster-state=existing"}
                                                             : try_to_start(monotonic_now() - since);
    const auto server = flags ? Server::start(config_, program_, *flags) : flags.error();
    if (!server) {
      publish(State::waiting, server.error().message);
      pause(stop_, kEagerInterval);
      continue;
    }
    leaderless_log_end_ = std::exchange(log_end_, std::nullopt);
    read_log_at_ = monotonic_now();
    sits_out_since_.reset();
    publish(State::starting);
    const Result<Version> version = version_of(program_);
    version_ = version ? *version : Version{};
    std::string why = watch(*server);
    leaderless_log_end_.reset();
    server->etcd->signal(SIGTERM);  // as the leader it hands over first
    server->etcd->wait(kExitPatience);
    publish(State::waiting, std::move(why));
    if (!must_reconnect_)
      pause(stop_, kRestartPause * (1 << std::min(unfinished_joins_, kMaxPauseDoublings)));
    since = monotonic_now();
  }
}

// Fails if this controller's member may not run.
Result<std::vector<Standing>> Supervisor::hear_others() {
  // New files revoke the machine that is on record. Old ones may name the machine that it has replaced.
  std::vector<Standing> others = others_.standings([this](const std::string& name, Ipv4Address recorded) {
    return config_.credentials && !trust_.admits(recorded, name);
  });
  for (const Standing& other : others) {
    remember(record_, other);
    if (other.record.is_voter) note_voter(other.record.member);
    trust_.learn(other.record.certificates);
  }
  note_states(others);
  record_.certificates = trust_.certificates();
  revoked_ = trust_.revoked();
  if (const auto saved = trust_.save_list(); !saved) return saved.error();
  if (config_.credentials && config_.credentials->is_revoked())
    return fail("this controller's certificate is revoked");
  return others;
}

Result<Supervisor::Flags> Supervisor::try_to_start(Duration waited) {
  const auto heard = hear_others();
  if (!heard) return heard.error();
  const std::vector<Standing>& others = *heard;
  // One answer may revoke the sender of another, who must not be counted. The next round has new handshakes.
  if (trust_.learn_revocations(others)) return fail("another controller has a newer revocation list");
  for (const Standing& other : others) record_.outdated |= remembers_more(other, config_.name, record_);
  if (const auto saved = disk_.save(record_); !saved) return saved.error();
  std::optional<Client> quorum = others_.find_quorum(others);
  if (!quorum) return start_alone(others, waited);

  // Their quorum vouches only for its own history. It may have been founded while no disk was mounted.
  const auto theirs = quorum->status();
  if (!theirs) return theirs.error();
  if (disk_.has_log() && record_.cluster != 0 && record_.cluster != theirs->header().cluster_id()) {
    return fail(
        "this disk is of another cluster than the others run; if theirs was founded by mistake, "
        "restart them on their own disks, and otherwise empty this data_dir");
  }
  const auto members = read_members(*quorum);
  if (!members) return members.error();
  if (disk_.has_log() && !record_.outdated && !has_failed_on_disk_ && find_own(*members) != nullptr) {
    // A killed etcd keeps its ports for a while, and a failure to bind them would be put down to the disk.
    if (const auto free = check_ports_are_free(config_); !free) return free.error();
    spdlog::info("event=etcd_start how=resume progress={}", record_.progress);
    return Flags{"--initial-cluster-state=existing"};
  }
  if (const auto fits = check_version(others); !fits) {
    pause(stop_, kRestartPause);
    return fits.error();
  }
  for (const Member& member : *members) {
    if (!member.is_learner || member.is_retired() || member.address == config_.address) continue;
    if (const auto evicted = evict_learner(*quorum, member, others); !evicted) return evicted.error();
  }
  return rejoin(*quorum, *members, others);
}

// etcd 3.4 has room for one learner, so one that does not finish must make way. Each learner gets the whole
// patience, however long this controller has waited: `others` may be older than its addition.
Result<> Supervisor::evict_learner(Client& quorum, const Member& learner,
                                   const std::vector<Standing>& others) {
  const Time now = monotonic_now();
  if (awaited_.id != learner.id) awaited_ = {.id = learner.id, .first_seen = now, .last_heard = now};
  const auto owner =
      std::ranges::find(others, learner.id, [](const Standing& other) { return other.record.member; });
  Time deadline = awaited_.last_heard + kAbandonedLearnerPatience;
  if (owner != others.end()) {
    awaited_.last_heard = now;
    deadline =
        awaited_.first_seen + (owner->state == State::waiting ? kAbandonedLearnerPatience : kLearnerPatience);
  }
  if (now < deadline) return fail("another controller is joining");
  spdlog::warn("event=etcd_learner_evicted address={}", learner.address);
  return retire(quorum, learner);
}

// An etcd that cannot run with the others ends just as it does on a bad disk, and a new member would too.
Result<> Supervisor::check_version(const std::vector<Standing>& others) {
  const Result<Version> own = version_of(program_);
  if (!own) return own.error();
  if (has_failed_on_disk_ && *own != version_) {
    has_failed_on_disk_ = false;
    return fail("etcd has been replaced, so this disk gets another try");
  }
  const Result<Version> oldest = others_.oldest_version(others);
  return oldest ? check_can_join(*own, *oldest) : oldest.error();
}

Result<Supervisor::Flags> Supervisor::start_alone(const std::vector<Standing>& others, Duration waited) {
  const auto& founder = std::ranges::min_element(config_.controllers, {}, &controller::Peer::name)->name;
  const Situation situation{
      {.name = config_.name, .record = record_, .has_log = disk_.has_log(), .log_end = log_end_},
      others,
      config_.controllers.size(),
      founder == config_.name,
      waited,
      testimonies()};
  const Result<Start> start = start_without_quorum(situation);
  if (!start) {
    sits_out_since_.reset();
    return start.error();
  }
  if (*start == Start::resume && should_sit_out_election(situation)) {
    if (!sits_out_since_) sits_out_since_ = monotonic_now();
    if (monotonic_now() < *sits_out_since_ + kElectionPatience)
      return fail("the controllers with the longest logs are electing a leader");
  }
  spdlog::info("event=etcd_start how={}", *start == Start::found ? "found" : "resume");
  if (*start == Start::resume) return Flags{"--initial-cluster-state=existing"};
  if (const auto moved = disk_.set_log_aside(); !moved) return moved.error();
  return Flags{fmt::format("--initial-cluster-token={}", runtime::random_bits())};
}

// The log is set aside only after a quorum has committed entries without it.
Result<Supervisor::Flags> Supervisor::rejoin(Client& quorum, const std::vector<Member>& members,
                                             const std::vector<Standing>& others) {
  if (has_failed_on_disk_ && !record_.outdated) spdlog::warn("event=etcd_disk_unreadable");
  record_.outdated = true;
  if (const auto saved = disk_.save(record_); !saved) return saved.error();
  for (const Member& member : members) {
    if (member.is_retired() || (member.address != config_.address && !is_predecessor(member, config_)))
      continue;
    if (const auto retired = retire(quorum, member); !retired) return retired.error();
  }
  if (const auto removed = remove_retired(quorum, config_.controllers.size()); !removed)
    return removed.error();
  pb::MemberAddRequest learner;
  learner.add_peerurls(peer_url(config_, config_.address));
  learner.set_islearner(true);
  const auto added = quorum.call(&pb::Cluster::Stub::MemberAdd, learner);
  if (!added) return added.error();
  const auto status = quorum.status();
  if (!status) return status.error();
  const Result<> cleared = is_learners_copy_ ? disk_.discard_learners_copy() : disk_.set_log_aside();
  if (!cleared) return cleared.error();
  is_learners_copy_ = true;
  ++unfinished_joins_;

  // The index of the addition is past any progress that this controller ever reported.
  record_ = {.cluster = status->header().cluster_id(),
             .member = added->member().id(),
             .progress = status->raftindex(),
             .moved = record_.moved,
             .certificates = record_.certificates,
             .lineage = lineage_of_voters(others)};
  if (const auto saved = disk_.save(record_); !saved) return saved.error();
  spdlog::info("event=etcd_start how=join");

  // etcd matches the others by URL, so their names do not matter.
  std::string cluster = "--initial-cluster=" + config_.name + "=" + learner.peerurls(0);
  for (const pb::Member& member : added->members()) {
    if (member.id() != record_.member) cluster += fmt::format(",{}={}", member.id(), member.peerurls(0));
  }
  return Flags{"--initial-cluster-state=existing", cluster};
}

// Returns why the member should stop.
std::string Supervisor::watch(const Server& server) {
  Client member(config_.address, config_);
  has_failed_on_disk_ = false;
  has_same_data_ = false;
  shares_history_ = false;
  is_disputed_ = false;
  space_.note_restart();
  const size_t revoked_at_start = revoked_;
  const Time started_at = monotonic_now();
  std::optional<Time> voting_since;
  Time last_round = started_at;
  Duration left_behind{};
  while (pause(stop_, state_ == State::voting && has_enough_voters_ ? kRecordInterval : kEagerInterval)) {
    if (server.has_lost_proxy()) return "the proxy in front of etcd has ended";
    if (const auto status = server.etcd->wait()) {
      has_failed_on_disk_ = state_ != State::voting && *status < kKilledBySignal;
      return fmt::format("etcd ended with status {}", *status);
    }
    const auto others = hear_others();
    if (!others) return others.error().message;
    Result<> room = Ok{};
    const auto status = member.status();
    if (status && status->leader() != 0) {
      if (!status->islearner()) room = space_.tend(member, *status);
      record_.cluster = status->header().cluster_id();
      record_.member = status->header().member_id();
      record_.progress = std::max(record_.progress, status->raftindex());
      leaderless_log_end_.reset();
    } else if (status || member.last_status().error_message() == kNoLeader) {
      review_leaderless_log();
    }
    if (const auto saved = disk_.save(record_); !saved) return saved.error().message;
    if (is_disputed_)
      room = fail("its history differs from another controller's, and neither has a majority");
    publish(state_, room ? "" : room.error().message);

    if (is_in_the_way(member, *others)) return "this member is retired, and will join afresh";
    const Result<> step = state_ == State::voting ? Ok{} : become_voter(member, *others);
    if (!step) return step.error().message;
    // A log that has forked in an earlier term takes no entry, and its member answers nobody. Joining afresh
    // is safe whatever the cause. A round counts for little if this machine was paused in it.
    const Duration round = std::min(monotonic_now() - last_round, kLongestRound);
    last_round = monotonic_now();
    // While it was paused or cut off, the others may have gone on without its writes.
    if (round == kLongestRound || others->size() + 1 < majority()) shares_history_ = false;
    if (state_ == State::starting && !is_learners_copy_ &&
        std::cmp_greater_equal(std::ranges::count(*others, State::voting, &Standing::state), majority())) {
      left_behind += round;
      has_failed_on_disk_ = left_behind > kResumePatience;
      if (has_failed_on_disk_) return "this member cannot follow the others' log, and will join afresh";
    }
    if (state_ != State::voting) continue;
    if (!shares_history_) {
      if (const auto checked = check_history(member, *others); !checked) return checked.error().message;
      last_round = monotonic_now();  // a long comparison is no pause, which would call for another
    }
    if (!voting_since) voting_since = monotonic_now();
    probe(member, status);
    if (const auto members = read_members(member)) {
      expel_revoked(member, *members);
      const size_t controllers = config_.controllers.size();
      // Should the quorum need this member after all, others have time to join between its tries.
      if (monotonic_now() > *voting_since + kJoinPatience &&
          keeps_store_closed(standing(), *others, *members, controllers))
        return "this member is retired, and will join afresh";
      if (monotonic_now() > started_at + kJoinPatience &&
          needs_placeholder(standing(), *others, *members, controllers))
        (void)add_placeholder(member, *members, controllers);
    }
    must_reconnect_ |= revoked_ > revoked_at_start;
    if (must_reconnect_) return "ending the connections of a revoked controller";
  }
  return "perchd is stopping";
}

// A member that was retired for its revoked key resumes with a new one if the others have no quorum. It may
// then hear no leader, and so have to ask another for the list.
bool Supervisor::is_in_the_way(Client& member, const std::vector<Standing>& others) {
  if (trust_.revoked() == 0) return false;
  auto members = list_members(member);
  if (!members) {
    if (std::optional<Client> quorum = others_.find_quorum(others)) members = list_members(*quorum);
  }
  return members && should_make_way(standing(), others, *members);
}

// Takes the next step, if it can. Fails if this member will never vote.
Result<> Supervisor::become_voter(Client& member, const std::vector<Standing>& others) {
  // etcd writes down that an entry is committed only along with a later one. Without this commit, a loss of
  // power would bring the members back not knowing of the promotion.
  if (const auto status = member.status(); status && !status->islearner()) {
    if (record_.member == 0) return Ok{};
    const Result<> committed = remove_retired(member, config_.controllers.size());

    // To etcd's status, a learner looks promoted once it is retired, and until it has applied its own
    // addition. The list is up to date only after the commit.
    const auto members = list_members(member);
    if (!members) return Ok{};
    const Member* own = find_own(*members);
    if (own == nullptr && (is_learners_copy_ || state_ == State::learning))
      return fail("this learner has been evicted");
    if (!committed || (own != nullptr && own->is_learner)) return Ok{};
    if (auto checked = check_history(member, others); !checked || is_disputed_) return checked;

    // Saved before anybody is told. If the member is retired from now on, nothing else shows that it votes.
    record_.is_voter |= own != nullptr;
    if (const auto saved = disk_.save(record_); !saved) return saved.error();
    is_learners_copy_ = false;
    unfinished_joins_ = 0;
    note_answer(monotonic_now());
    publish(State::voting);
    return Ok{};
  }
  std::optional<Client> quorum = others_.find_quorum(others);
  const auto members = quorum ? list_members(*quorum) : fail("no quorum");
  if (!members) return Ok{};
  const Member* own = find_own(*members);
  if (own == nullptr) return fail("this member has been removed");
  if (!own->is_learner || own->name.empty()) return Ok{};
  publish(State::learning);
  if (!has_same_data_) {
    if (const auto checked = check_copy(member, *members, others); !checked) return checked.error();
  }
  if (has_same_data_ && trust_.is_known_to_most(others, voters_among(*members))) ask_for_promotion(*quorum);
  return Ok{};
}

// Fails if the learner must not vote with its data. It then joins afresh.
Result<> Supervisor::check_copy(Client& learner, const std::vector<Member>& members,
                                const std::vector<Standing>& others) {
  Voters answering;
  for (const Standing& other : others) {
    if (std::optional<Client> voter = others_.find_quorum({other}))
      answering.emplace(other.name, *std::move(voter));
  }
  const Result<Copy> copy = judge_copy(learner, answering, voters_among(members));
  if (!copy) return Ok{};
  has_same_data_ = *copy == Copy::fit;
  if (has_same_data_) return Ok{};
  spdlog::error("event=etcd_data_differs");
  record_.outdated = true;
  if (*copy == Copy::unlike_any) return fail("this member's data differs from the others'");
  let_sound_voter_lead(answering);
  return fail("this member was sent a damaged copy; its log names the controller that has it");
}

// Fails if a majority has another history. The log is then set aside, with the writes that they lack.
Result<> Supervisor::check_history(Client& member, std::vector<Standing> others) {
  if (shares_history_) return Ok{};
  std::ranges::partition(others, [](const Standing& other) { return other.state == State::voting; });
  size_t alike = 1;
  size_t unlike = 0;
  for (const Standing& other : others) {
    if (alike >= majority() || other.state == State::waiting || other.state == State::learning) continue;
    Client theirs(others_.found_at(other), config_);
    if (const Result<bool> same = shares_history(member, theirs)) ++(*same ? alike : unlike);
  }
  shares_history_ = alike >= majority();
  is_disputed_ = !shares_history_ && (is_disputed_ || unlike > 0);
  if (unlike < majority()) return Ok{};
  spdlog::error("event=etcd_history_differs");
  record_.outdated = true;
  return fail("the others have gone on without writes that this disk has; it will be set aside");
}

void Supervisor::ask_for_promotion(Client& quorum) {
  is_learners_copy_ = false;
  pb::MemberPromoteRequest request;
  request.set_id(record_.member);
  (void)quorum.call(&pb::Cluster::Stub::MemberPromote, request);  // refused until it has caught up
}

// Notes what the list says of the cluster. Fails if another machine has taken this controller's name.
Result<std::vector<Member>> Supervisor::read_members(Client& member) {
  auto members = list_members(member);
  if (!members) return members;
  if (const Member* own = find_own(*members); own != nullptr && !own->is_learner) record_.is_voter = true;
  if (record_.is_voter) note_voter(record_.member);
  settle_doubts(*members);
  for (const Member& other : *members) {
    if (!is_trusted(other)) distrusted_.try_emplace(other.id, other.urls);
    const auto listed = std::ranges::find(config_.controllers, other.name, &controller::Peer::name);
    if (other.is_retired() || is_predecessor(other, config_) || listed == config_.controllers.end()) continue;
    record_.moved.erase(other.name);
    if (other.address == listed->address) continue;
    if (other.name == config_.name)
      return fail("{} has been replaced, and is now at {}", other.name, other.address);
    record_.moved[other.name] = other.address.value;
  }
  has_enough_voters_ = is_quorum_a_majority(*members);
  return members;
}

// By the rules of membership.h, so the quorum stays a majority of the controllers.
void Supervisor::expel_revoked(Client& member, const std::vector<Member>& members) {
  if (trust_.revoked() == 0) return;
  for (const Member& other : members) {
    if (is_trusted(other)) continue;
    // It may be a new machine, whose certificate has not come round yet, or one to which the thief has given
    // another URL. Only a controller that is not revoked can answer.
    const auto standing = others_.standing_at(other.address);
    if (standing) trust_.learn(standing->record.certificates);
    const std::string url = peer_url(config_, other.address);
    if (is_trusted(other) || (standing && standing->record.member == other.id)) {
      if (other.urls != std::vector{url}) (void)correct_url(member, other, url);
    } else if (retire(member, other)) {
      spdlog::warn("event=etcd_member_expelled address={} cause=\"its certificate is revoked\"",
                   other.address);
    }
  }
  if (distrusted_.empty() && std::ranges::none_of(members, &Member::is_retired)) return;
  if (!remove_retired(member, config_.controllers.size())) return;
  const auto left = list_members(member);
  if (!left) return;
  // etcd hangs up on a member that is removed, but not on a URL that a member has lost.
  std::erase_if(distrusted_, [&](const auto& entry) {
    const auto now = std::ranges::find(*left, entry.first, &Member::id);
    if (now == left->end()) return true;
    must_reconnect_ |= now->urls != entry.second;
    return now->urls != entry.second || is_trusted(*now);
  });
}

// Whether dialling it can reach no revoked controller, who may have changed any member's URLs.
bool Supervisor::is_trusted(const Member& member) const {
  return member.is_retired() || trust_.revoked() == 0 ||
         (trust_.admits(member.address) && member.urls == std::vector{peer_url(config_, member.address)});
}

const Member* Supervisor::find_own(const std::vector<Member>& members) const {
  const auto own = std::ranges::find(members, record_.member, &Member::id);
  return own != members.end() && own->address == config_.address ? &*own : nullptr;
}

bool Supervisor::is_quorum_a_majority(std::vector<Member> members) const {
  settle_doubts(members);
  return min_quorum(members) >= majority();
}

// A member that has yet to be compared with the others may answer from another history.
bool Supervisor::trusts(Ipv4Address member) const {
  if (!trust_.admits(member)) return false;
  const std::scoped_lock lock(mutex_);
  return member == config_.address ? published_.state == State::voting : !unvetted_.contains(member);
}

void Supervisor::note_states(const std::vector<Standing>& others) {
  const std::scoped_lock lock(mutex_);
  unvetted_.clear();
  for (const Standing& other : others) {
    if (other.state != State::voting && other.state != State::stalled)
      unvetted_.insert(others_.found_at(other));
  }
}

void Supervisor::note_voter(uint64_t member) {
  const std::scoped_lock lock(mutex_);
  known_voters_.insert(member);
}

void Supervisor::settle_doubts(std::vector<Member>& members) const {
  const std::scoped_lock lock(mutex_);
  for (Member& each : members) each.may_be_learner &= !known_voters_.contains(each.id);
}

// The answer's revision is at least that of the index which had been applied at the earlier status.
void Supervisor::probe(Client& member, const Result<pb::StatusResponse>& earlier) {
  const Time asked_at = monotonic_now();
  const auto answer = member.call(&pb::KV::Stub::Range, quorum_probe());
  if (!answer) return;
  note_answer(asked_at);
  const std::scoped_lock lock(mutex_);
  testimonies_.clear();
  if (!earlier || !shares_history_) return;
  scale_ = {record_.cluster, static_cast<int64_t>(earlier->raftappliedindex()) - answer->header().revision()};
}

std::optional<Testimony> Supervisor::testimony_for(int64_t revision) const {
  const std::scoped_lock lock(mutex_);
  std::optional<Testimony> testimony = last_commit_;
  if (testimony && testimony->cluster == scale_.cluster)
    testimony->committed.second = std::max<int64_t>(revision + scale_.least_lead, 0);
  return testimony;
}

// The scale lags after an election, and the term then tells. etcd gives that of the last entry it has
// applied.
void Supervisor::note_commit(const pb::ResponseHeader& header) {
  const std::scoped_lock lock(mutex_);
  last_commit_ = {header.cluster_id(), {header.raft_term(), 0}};
}

void Supervisor::hear(const std::string& node, const Testimony& testimony) {
  const std::scoped_lock lock(mutex_);
  testimonies_[node] = testimony;
}

Testimonies Supervisor::testimonies() const {
  const std::scoped_lock lock(mutex_);
  return testimonies_;
}

// etcd tells only how much it knows to be committed, and its log may have more.
void Supervisor::review_leaderless_log() {
  if (leaderless_log_end_ && monotonic_now() < read_log_at_ + kReadLogInterval) return;
  leaderless_log_end_ = disk_.read_log_end();
  read_log_at_ = monotonic_now();
}

void Supervisor::note_answer(Time asked_at) {
  const std::scoped_lock lock(mutex_);
  answered_at_ = asked_at;
}

void Supervisor::publish(State state, std::string reason) {
  state_ = state;
  Standing latest{config_.name,    state, std::move(reason), disk_.record(),
                  disk_.has_log(), "",    log_end_,          leaderless_log_end_.value_or(LogEnd{})};
  {
    const std::scoped_lock lock(mutex_);
    published_ = std::move(latest);
  }
  const Standing shown = standing();
  const std::string line = fmt::format("state={} reason={:?}", to_string(shown.state), shown.reason);
  if (std::exchange(logged_, line) != line) spdlog::info("event=etcd_member {}", line);
}

}  // namespace perch::daemon::etcd
