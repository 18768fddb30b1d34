#pragma once

// What a controller knows about its etcd member's disk, and the rules for starting on it. Raft assumes that a
// disk never goes back in time, and an old disk looks like any other from inside, so the controllers keep
// watch on each other's. journal/etcd-membership.md has the argument, and what it does not cover.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace perch::daemon::etcd {

// Kept in the data folder, beside etcd's own files, and told to others only once it is safely there.
struct Record {
  uint64_t cluster = 0;                        // etcd's id for it; zero until this controller has been in one
  uint64_t member = 0;                         // etcd's id for the member whose log this disk holds
  uint64_t progress = 0;                       // a Raft index that this disk has reached
  std::map<std::string, uint64_t> remembered;  // the highest progress heard from each other controller
  std::map<std::string, uint32_t> moved;       // controllers that are not at their address in node.yaml
  std::set<std::string> certificates;          // of controllers, revoked ones too; see trust.h
  bool outdated = false;                       // this disk never votes again
  bool is_voter = false;  // `member` has been listed as one before it was retired, if it was

  // 0.1.0 raised this when it forced a cluster onto one disk, which keeps the cluster's id and uses Raft
  // indexes again. It is unknown on a disk that 0.2.0 has written.
  std::optional<uint64_t> lineage{};

  bool operator==(const Record&) const = default;
};

enum class State : uint8_t {
  waiting,
  starting,
  learning,
  voting,   // and it has lately answered a read that takes a quorum
  stalled,  // a voter that has not
};

// The Raft term and index of a log's last entry. Raft elects by this order.
using LogEnd = std::pair<uint64_t, uint64_t>;

// A host's or an I/O node's word that a cluster's log was committed so far. It is a witness outside the
// controllers' disks.
struct Testimony {
  uint64_t cluster = 0;
  LogEnd committed;
};
using Testimonies = std::map<std::string, Testimony>;  // by node

// What a controller tells the others.
struct Standing {
  std::string name;
  State state = State::waiting;
  std::string reason;  // why it waits, or what else is wrong
  Record record;
  bool has_log = false;
  std::string revocation_list;      // PEM, or empty. It is signed, so it does not matter who passes it on
  std::optional<LogEnd> log_end{};  // while its member is not running
  std::optional<LogEnd> leaderless_log_end{};  // while it runs with no leader; else zero, but from 0.2.0
};

std::string to_string(State state);
std::string to_json(const Record& record);
std::string to_json(const Standing& standing);
std::optional<Record> parse_record(std::string_view json);
std::optional<Standing> parse_standing(std::string_view json);

// What a controller sees while its member is not running, and the others have no quorum.
struct Situation {
  Standing self;
  std::vector<Standing> others;  // those that answered
  size_t controllers = 0;
  bool is_founder = false;
  Duration waited{};
  Testimonies testimonies{};
};

enum class Start : uint8_t {
  found,   // empty, as a cluster of one that the others then join
  resume,  // on the disk as it is
};

// How long a start without a quorum waits for the controllers that do not answer.
inline constexpr Duration kWitnessPatience = 3s;

// Whether that controller's log is known to end before what the node has heard of.
bool falls_short(const Standing& standing, const Testimony& testimony);

// An error is the reason to wait.
Result<Start> start_without_quorum(const Situation& situation);

// Whether a controller that may resume should first let the others elect a leader. A disk that is old, but
// not exposed, could otherwise join a laggard in outvoting the only log that has a write. If just a majority
// run, the winner needs every vote, and so has the longest log among them.
bool should_sit_out_election(const Situation& situation);

std::optional<uint64_t> lineage_of_voters(const std::vector<Standing>& others);

void remember(Record& record, const Standing& other);

// Whether `other` has heard of more progress from `name` than its disk now shows, or of a later lineage.
bool remembers_more(const Standing& other, const std::string& name, const Record& record);

}  // namespace perch::daemon::etcd
