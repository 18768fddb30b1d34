#pragma once

// Keeps a controller's own etcd member running, from a thread of its own. The member resumes on its disk
// unless that is empty, unreadable or shown to be old; then it joins afresh as a learner (membership.h). A
// member that runs is left alone, with a leader or without, unless a controller is revoked (trust.h) or
// its history is not the majority's (agreement.h).

#include <atomic>
#include <mutex>
#include <thread>

#include "daemon/etcd/disk.h"
#include "daemon/etcd/membership.h"
#include "daemon/etcd/others.h"
#include "daemon/etcd/server.h"
#include "daemon/etcd/space.h"
#include "daemon/etcd/trust.h"
#include "daemon/etcd/version.h"

namespace perch::daemon::etcd {

class Supervisor {
 public:
  // `config` must outlive it.
  static Result<std::unique_ptr<Supervisor>> start(const NodeConfig& config);

  Supervisor(const NodeConfig& config, std::filesystem::path program, Disk disk);

  // All from any thread. A new cluster begins with one voter, and must not be used until it has
  // enough.
  [[nodiscard]] Standing standing() const;
  [[nodiscard]] bool has_enough_voters() const { return has_enough_voters_; }
  [[nodiscard]] bool is_quorum_a_majority(std::vector<Member> members) const;  // of the controllers
  [[nodiscard]] bool trusts(Ipv4Address member) const;

  // What a node may testify once etcd has committed that revision.
  [[nodiscard]] std::optional<Testimony> testimony_for(int64_t revision) const;
  void note_commit(const pb::ResponseHeader& header);  // of any answer from the member that has applied it
  void hear(const std::string& node, const Testimony& testimony);

 private:
  using Flags = std::vector<std::string>;

  // Another controller's learner, which keeps this one from joining.
  struct AwaitedLearner {
    uint64_t id = 0;
    Time first_seen;
    Time last_heard;  // from its controller
  };

  // Each revision takes an entry of the log, so the lead of indexes over revisions only grows.
  struct LogScale {
    uint64_t cluster = 0;
    int64_t least_lead = 0;
  };

  void run();
  Result<std::vector<Standing>> hear_others();
  Result<Flags> try_to_start(Duration waited);
  Result<Flags> start_alone(const std::vector<Standing>& others, Duration waited);
  Result<Flags> rejoin(Client& quorum, const std::vector<Member>& members,
                       const std::vector<Standing>& others);
  Result<> evict_learner(Client& quorum, const Member& learner, const std::vector<Standing>& others);
  Result<> check_version(const std::vector<Standing>& others);

  std::string watch(const Server& server);
  bool is_in_the_way(Client& member, const std::vector<Standing>& others);
  Result<> become_voter(Client& member, const std::vector<Standing>& others);
  Result<> check_copy(Client& learner, const std::vector<Member>& members,
                      const std::vector<Standing>& others);
  Result<> check_history(Client& member, std::vector<Standing> others);
  void ask_for_promotion(Client& quorum);
  Result<std::vector<Member>> read_members(Client& member);
  void expel_revoked(Client& member, const std::vector<Member>& members);
  [[nodiscard]] bool is_trusted(const Member& member) const;
  [[nodiscard]] const Member* find_own(const std::vector<Member>& members) const;

  [[nodiscard]] size_t majority() const { return config_.controllers.size() / 2 + 1; }

  void note_states(const std::vector<Standing>& others);
  void note_voter(uint64_t member);
  void settle_doubts(std::vector<Member>& members) const;
  void probe(Client& member, const Result<pb::StatusResponse>& earlier);
  void review_leaderless_log();
  [[nodiscard]] Testimonies testimonies() const;
  void note_answer(Time asked_at);
  void publish(State state, std::string reason = {});

  const NodeConfig& config_;
  std::filesystem::path program_;
  Disk disk_;
  Record record_;  // may be ahead of the disk's
  Others others_;
  Space space_;
  Trust trust_;
  State state_ = State::waiting;  // never `stalled`
  std::string logged_;
  AwaitedLearner awaited_;
  std::optional<LogEnd> log_end_;  // while the member is not running
  std::optional<LogEnd> leaderless_log_end_;
  Time read_log_at_{};
  std::optional<Time> sits_out_since_;
  Version version_;  // of the program, when the member was last started
  bool has_failed_on_disk_ = false;
  bool is_learners_copy_ = false;  // this process began the log, and has not asked for its promotion
  int unfinished_joins_ = 0;       // in a row
  size_t revoked_ = 0;             // controllers' certificates on etcd's copy of the list
  bool must_reconnect_ = false;    // its member may have connections to a revoked controller
  std::map<uint64_t, std::vector<std::string>> distrusted_;  // members, and where it has dialled them
  bool has_same_data_ = false;                               // as a learner, since its member was started
  bool shares_history_ = false;                              // with a majority, since its member was started
  bool is_disputed_ = false;  // it does not yet, and one of the others has another
  std::atomic<bool> has_enough_voters_ = false;

  mutable std::mutex mutex_;
  std::set<uint64_t> known_voters_;  // by their own controllers' word, whatever their URLs now say
  std::set<Ipv4Address> unvetted_;   // members whose controllers say that they do not vote
  LogScale scale_;
  std::optional<Testimony> last_commit_;  // with no index
  Testimonies testimonies_;               // since the member last had a quorum
  Standing published_;
  Time answered_at_{};
  std::stop_token stop_;
  std::jthread thread_;
};

}  // namespace perch::daemon::etcd
